# Clients on ordinary networks

Bug reports of similar systems were tried on the clients. A proxy's error page ended the Rust client, a forked Python producer numbered messages that went nowhere, and `send` signed
byte order marks. To find the rest of each kind, one table of replies was played to both clients by a scripted HTTP/2 server (`tests/test_replies.py`).

## What ends a client

Each client had a list of codes to retry, and the lists differed. tonic parses an error page as messages and calls that `INTERNAL`, which Rust did not retry.

| option | outcome |
|---|---|
| add `INTERNAL` to Rust's list | not built. It mends the one report, but a page of 403 is `INTERNAL` too, so Rust would wait for ever where Python fails. `DEADLINE_EXCEEDED` and `RESOURCE_EXHAUSTED` from a proxy would still end both |
| retry every page, 404 too | not built. It suits an ingress that drops its route during a restart, but a wrong address would hang, and Python could tell a page from a status only by its words |
| **list the refusals, and drop the body of a page** | both follow gRPC's own mapping of HTTP statuses |

Other faults of the kind, all mended:

- tonic panics at a malformed `grpc-status-details-bin`, so that header is removed. Its least version is now the one that was tested to notice an end with no status.
- Rust's first call had no time limit, and passed on a 503. Python's failed on a 404, so a proxy that routed only Scree's services shut it out.
- Both believed any position and any count. `next_seq = 0` overflowed, and a refusal of a later version ended Python's producer.
- grpcio can hand over a page of 200 as one empty message, which passed for a sender that is too old.
- On busy cores grpcio once reported a page of 404 as `UNKNOWN`. A running client just calls again, and now the first call does too.
- If a reply ends with neither a status nor a reset, grpcio keeps a two-way call open until its requests end. The producer hung. Ending the requests after any silence was the first idea, but then nothing
  more is accepted while the mesh is down. So it asks first, and ends them only if that goes unanswered.
- Python's calls waited for a connection, and so never learnt why there was none. Now a health check waits, and the real call fails with the cause.
- In Rust, an address that accepted connections and then said nothing hid the name's others. They now take turns.

Left as it is: neither client times its calls to an endpoint that is silent behind a gRPC proxy.

## A false end

grpcio takes a message that is cut short and followed by status OK for a clean end, though no proxy that we tried sends that. Only the last option was built.

| option | outcome |
|---|---|
| ask until a call yields nothing | never ends on a busy stream |
| always ask once more | the second call can be cut too. It also moves the end, and waits for the sender again |
| an empty last response | programs may count on each response having a message |
| **name the end in a trailer** | exact, and costs no call. A header announces it, so a status OK that a proxy has made up is no end. Before that header, Python believed a second OK, and Rust the first |

## Following a leader

| option | outcome |
|---|---|
| try the next address when a call fails | a leader that has lost power fails no call for 7 s |
| poll each member's health | 10,000 producers would ask 600,000 times a second, to notice within 50 ms |
| watch the empty service name | a leader that is catching up is not `SERVING`, so `allow_behind` would find nobody, and nobody would hear why it waits |
| **watch a name of its own** | no cost while nothing changes |

The newest claim wins, by the client's clock. Terms would be exact, but go back when a site loses its disks. A wrong pick costs one call, since a displaced leader gives no wrong answer.
In Rust the choice is made below the channel, as it dials. So `connect` still gives tonic's own type, and any generated client follows the leader.

## Forks

An inherited client has no threads, so using it raises. The first guess was that a child could make its own. Six children each tried, with the parent's producer open or closed:

| grpcio | open | closed, or never made |
|---|---|---|
| 1.66.0 | a first call timed out | all work |
| 1.76.0 | all still hung after 5 s | all work |
| 1.86.1 | all work, though gRPC says that it skipped its fork handlers | all work |

At first a new client was therefore refused with every version, which broke pre-fork servers that had worked. Then twelve children tried beside an idle parent, and twelve beside a busy one:

| grpcio | outcome |
|---|---|
| 1.78.0 | first calls time out, and some children crash |
| 1.80.0 | 3 of 24 crash |
| 1.82.1, 1.84.0, 1.86.1 | all work |
| 1.86.1 with `GRPC_ENABLE_FORK_SUPPORT=0` (idle only) | all hang |

So it is refused only before 1.82, or with that setting. `Refused` could not be unpickled, which a pool of processes needs.

## The mark that went back

It was suspected that a reader which began before its own `after` repeats a confirmation with a mark that does not cover it. Rust did: position 3 with the mark of 1
(`crates/api/tests/readers.rs`). After a rollback between the two, that confirms messages which nobody has read. Python repeated each request whole, but made a first confirmation with the earlier mark.
Both now keep the later mark.

## Windows text

Files that must be text are decoded by their byte order mark. The lines of `send` may be binary, and decoding would alter one that begins with `FF FE`, so UTF-16 is refused.
The mark alone does not find it all, since text that is appended has none. Refusing every zero byte would, but it stops binary lines that work today. The rule between those refuses a line that is all ASCII with zeros
between, or that ends with UTF-16's CRLF. Without the latter, an appended `öffne 17` was signed as binary. UTF-16 that has no mark, no CR and other characters cannot be told from binary, and is sent.

A file with CR alone failed as one line without a newline, and the error advised `--unterminated`, which signed all its commands as one message. It is now refused by name.
A CR within a line that ends with LF was still sent, since formats such as HL7 have them, [until that joined commands too](bugs/send-joins-lines-that-end-in-cr.md).
