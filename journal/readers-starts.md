# Where a reader begins

A reader of a pruned stream had to learn its first position from an error, and nothing but Kafka could search by time.

| Option | Outcome |
|---|---|
| New fields in `ReadRequest` | A call that is cut before its first answer asks for "now" again, and skips what came between. |
| **A call of its own, `Locate`** | The client has a position and a mark before it reads, and every reconnection is an ordinary one. It costs one round trip. A server of 0.5.0 says `UNIMPLEMENTED`. |

"Oldest" can be pruned between the two calls, so the library asks again if nothing has been yielded.

A named reader could be refused, or held back to its first unconfirmed message. It is held back, so that one command line serves at every start. A reader that began without
a name cannot confirm under one, since that would pass all before its start for done.

Bisecting the log by time skips messages once a clock has stepped back. The Kafka front end had an index for that, which has moved to the endpoint, with the search. It starts at the first
search, or with Kafka, so a stream that nobody searches reads nothing twice. Its speed was not measured again.

## As of the reader's beginning

The answer to "now" waits for the sender, since a displaced receiver has an old end. It used to be the end at that answer, which the backlog of an outage can overtake.

| Option | Outcome |
|---|---|
| The end at the question, or the sender's head if that is higher | It skips if the receiver has started during the outage, since the head is all that the sender has accepted. |
| A bound that the first answer gives, and that each repeat brings back | A client connects to a group during an election too. Its first question then arrives late, and races the backlog. |
| Times of acceptance alone | They need the sender's clock to agree with the receiver's. |
| **Each term keeps when its end rose, and a question says how old its reader is** | It needs no common clock. The first answer also gives a stamp, which outlasts the term. |

A term's first end is the higher of its log's and its anchor's, so an emptied folder knows where the stream was. The receiver refuses "now" in three cases: the sender tells
of more saved messages than the term knew when the reader began; an earlier term's stamp has a lower end; or the reader is older than the term, and the last message before its start was
accepted after it began. Only the last goes by clocks. It covers a reader that never reached the earlier term while that went on saving.

A Kafka client brings no stamp. Its connection keeps the first question, so only a client that reconnects asks anew. That is open, and has an expected failure in `tests/test_starts.py`.

No exact mend exists. A receiver that dies just as a question reaches it has the same disk as one that was never asked, and the repeat has the bytes of a new consumer's first question. These were weighed, and none was built:

| Option | Why not |
|---|---|
| Store each unanswered question under its `client.id`, and give the next with that id the earlier end | It misses the question above. Any monitor that gives up in an outage would make all consumers with the default id replay the backlog. |
| Refuse that next question instead | It misses the same, and stops those neighbours. librdkafka asks again by itself, and would skip once the refusal ends. |
| For 10 s after each start, tell everybody the term's first end | It covers every repeat, and gives every new consumer and monitor a wrong end after each failover. |
