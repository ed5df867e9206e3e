# When a session opens

**Summary.** A standby could take an end with nothing but its key. That left four wrong answers which no code could mend, and `Sender::decide` had gained an exception for each bug that could be.
Three rules now replace all that: a key dies with its anchor, the logs must hold all that either anchor has seen, and only a running process refills an anchor that has forgotten.
[The stream layer](../crates/stream/README.md#when-a-session-opens) states them.

## The problem

Two displaced machines went on with each other, and so did one beside a far end without its anchor ([W1](bugs/w1-displaced-endpoints.md)). A message that was numbered from a displaced sender's count passed for saved
([W11](bugs/w11-displaced-senders-counts.md)). A sender that came back after a standby dropped 100 accepted messages and reported none. Each proof that no fix was possible assumed that any holder of a key may take over.

## The choices

| question | chosen | not chosen |
|---|---|---|
| How is a copied key known? | Each anchor has a random id, and notes the far one's with its key | By generations alone. A machine that was put back, which may be refilled, then looks like one that was displaced |
| Who judges? | The far end, before it promises anything. It names the life or the challenge that it refuses | The newcomer, from the far end's status. A replay would then stop a rightful machine |
| When is a replacement let in? | Once the judge's charter has retired the old key | Once its key differs. In an unfinished rotation the old machine could then come back as a replacement |
| What does an anchor owe? | A position and the seam that wrote it | A generation, which calls sound folders old and needed an exception for pairs of backups |
| Where is that checked? | By position before any log is touched, and by seam on the log that would be used | Only after an adoption, which may already have cut the last copy |
| A sender's accepted messages were replaced | It stops until it is overruled | A warning, which a crash can lose |
| What ends the demand for bookmarks? | An order at the endpoint, which may precede its first start | A flag in the charter, which needs the root key and a change of format |
| Two copies of one anchor | An outbid sender backs off. A receiver that the sender has left stops | Withdrawn promises, rests and trials of each receiver, in four modules |

None of those was built twice; the losers fell to the cases above. `decide` and its helpers only carry out a plan now. The rule is `Meeting::check`, which sees nothing but its arguments, so the model runs it as it is.
A group can meet it by saying that it has caught up.

## What went wrong first

- **Two blank anchors.** The model lost a receiver, let its replacement take a checkpoint, and then lost the sender. Neither anchor knew anything, and output positions were used again.
  An end now notes that its anchor has missed sessions before it takes a checkpoint.
- **A new sender knew of no receiver** until the first confirmation, so a second blank one passed. It now takes over the generation that the receiver's anchor had. With both, the model holds in 14 million states.
- **Receipts waited for the confirmation,** which cost each start a round trip. Only a stream's first session needs that. Taking the wait out also took out that for the sender's own anchor, which 7 of 2,000 seeds caught.
- **A sender took its own backlog for a sign that it had been put back,** and demanded bookmarks, in 4 of 600 seeds.
- **A start made a debt of a batch that was only in the page cache,** after a failed sync. A power cut then stopped the sender for nothing, in 12 of 20,000 seeds. Only what the note calls synced is now stored.
- **A copy of a receiver still called itself caught up** after a sender had found it behind and stopped, in one of those seeds. Readers got the stop, and no answer.
- **A register that grew by four bytes** kept a sender with a full anchor from starting. It now has one length.

**Attacked** on real processes, by somebody who wrote none of it. Six things broke, and are mended:

- A log that ended before the anchor's last life began was taken for an earlier backup. That of an abandoned history passed so, and a plain reader resumed in it. The sender's anchor now keeps where its last 24 lives ended, and all that those cannot prove counts as reused.
- An overrule beside another stream's folder wiped the anchor's note, and with it accepted messages. It now changes nothing else.
- `allow_behind` read another stream's folder, which the anchor knew for that, and a backup of an abandoned history.
- A refusal from before the upgrade never got into the anchor.
- A kill within a second of a rollback left it unnamed. It is now logged before the anchors forget.
- An anchor that had lost only `anchor.0` and `.1` kept its id, and its note was ignored. It now counts as damaged.

## Costs

A lost anchor takes a new key or an overrule. So does a machine that is replaced or put back while the far end restarts, and readers then need marks at all later positions.
A fenced sender no longer mends a loss by itself. Each start writes one more register, and each session two at the sender and one at the receiver; no commit does. The receiver's longest status is now all of the port's 512 bytes.
