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
