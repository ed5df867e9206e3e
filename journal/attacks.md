# Making the attacks hurt

## The problem

A defence measured against a feeble attacker proves nothing, and it is easy to write one by accident.

## Shape

A corrupt relay is the product's relay with a tactic around it. A separate hostile relay would have had to repeat links,
custody and sliding, and would fall behind each change of the protocol. A tactic has three hooks: what the relay gets to
see, what becomes of a packet that it has signed for, and what goes out.

A heal begins a new life on the same connections. Keeping the old one would leave an honest relay with doctored books.
The price is that a healed relay escapes a conviction that was still being gathered.

Two readings were open, and each was settled for the more harmful one:

- A sinkhole passes on floods that bear no payload, because their trails tell the endpoints where to look.
- A throttle refuses at once and then claims room again, instead of answering slowly, so its links never look slow.
  This one stopped the stream altogether on three of five layouts when it was first tried.

## Attackers that turned out feeble

Each kind was put on a chain of three relays, where nothing can route round it, and then bugs were planted in the
product to see whether the attacks would expose them.

| first version | how it showed | now |
|---|---|---|
| The framer called the link to its victim down. | The victim was blamed for 0 packets, and the framer for 61: a dead link excuses the relay behind it. | It says nothing of the link, and gags the victim's reports. |
| Nobody lied to the relay that gives it a packet. | By reading, while choosing bugs to plant. | The framer misstates the link's tally, and the forger returns false signatures. |
| The forger invented a life for each false statement. | With the signature check taken out of the verifier, 0 of 24 seeds failed: nothing contradicted the lies. | It lies about lives and numbers that it has overheard. 17 of 60 seeds fail. |
| Tampering could hit the header's count of payload bytes, which the rig believed. | A control share of -4%. | The count is taken before the tactic runs. |
