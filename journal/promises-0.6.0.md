# The promises that 0.6.0 is checked against

**Summary.** These are the rows that [the last check of 0.6.0](last-check-0.6.0.md) answers. The first part is an independent list of what the brief, the owner's rules and
the documents of 0.4.0 promise, copied unchanged. [The second](#added-since-040) has what the documents have come to promise since.

A bare file name is in `docs/`, except `brief.md`, `README.md`, `CHANGELOG.md` and `scree.proto`. `stream/README.md` and its like are in `crates/`, and `_x.py` is a docstring in the Python client.
The last column says where the documents withdraw a promise, which in the first part means those of 0.4.0. **A document cannot withdraw a promise of the brief or of the owner.**
All rows assume honest endpoints and an honest root key, disks that keep what they have synced, anchors that outlast their data folders, and no resumed memory snapshot.

## The stream

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| S1 | The receiver outputs every accepted message exactly once, in send order, with no gaps, however often it is resent. | brief.md, promises.md | Every copy is gone; a replaced sender accepted it |
| S2 | No altered or forged message is ever output, even if every relay is corrupt. | brief.md, README.md | An endpoint's key or the root key is stolen |
| S3 | A message is called saved only after the sender holds the receiver's signed receipt for it. | brief.md | The sender is cloned with its anchor and the producer has no bookmark |
| S4 | Anybody with `root.pub` can verify a receipt offline, and it covers the whole stream up to there. | promises.md, security.md | A stolen old receiver key needs `verify --charter` |
| S5 | Positions count from 1 without gaps, follow the order of acceptance, and never change. | promises.md | An overrule after both ends were restored |
| S6 | A request is accepted whole or refused whole, with the true reason. | promises.md, scree.proto | A crash may accept the front of one over 1 MiB |
| S7 | Unsaved messages never exceed the window (200,000 or 256 MiB by default), and a full window refuses new ones. | brief.md, running.md | |
| S8 | Once faults end, everything submitted is saved. | promises.md | |
| S9 | Relays see only ciphertext. | promises.md | Size, timing and route show; no forward secrecy |
| S10 | Key, ordered headers, deadline, creation time and null flag arrive unchanged, and a late message is still delivered. | scree.proto | |
| S11 | A message's acceptance time is the sender's clock to within 1 ms. | scree.proto | Stored before format 4 |
| S12 | `keep_bytes` and `keep_seconds` bound the log, but nothing unsaved or unconfirmed by a named reader is pruned at either end. | promises.md, running.md | `drop_unconfirmed` |
| S13 | No wrong clock stops the stream or prunes early, and downtime does not count as age. | promises.md, stream.md | TLS expiry refuses new connections |

## Crashes and disks

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| D1 | Either endpoint can crash and restart with no loss or duplicate, and nodes can start and stop in any order. | brief.md, running.md | |
| D2 | Killing, pausing, cutting off or restarting any node may cost time, but never a right answer. | Owner, promises.md | A cut-off sender that was replaced gives old counts |
| D3 | A node that comes back with an old or empty disk catches up before it votes or answers. | Owner, promises.md | `allow_behind`; all machines restored together |
| D4 | Data confirmed as saved, or that cannot be replaced, is never lost. | Owner, README.md | Neither end's disk is current; what the sender pruned has one copy |
| D5 | An accepted message survives a power cut and the loss of the sender's data folder, without a resend. | promises.md | The whole machine, or most of a group's disks, are lost |
| D6 | A restarted sender answers `CATCHING_UP` until neither count can be lower than one it gave before. | stream/README.md, scree.proto | That refusal may carry meaningless counts of 0 |
| D7 | A restarted or replaced receiver never names an end of the stream short of what was saved or read. | stream/README.md, scree.proto | `allow_behind` |
| D8 | Every read is checksummed, a background scan rereads the log, and damage is repaired from another copy. | stream.md, promises.md | The other end lacks or has pruned it |
| D9 | Service resumes by itself after a full or failed disk, and a full disk can still be pruned. | promises.md, stream.md | |
| D10 | A real loss is never skipped: status warns `data_lost`, readers get `DATA_LOSS`, and `--from` reads on after the gap. | operations.md | |
| D11 | A read error is never taken for missing data; a start that it could mislead changes nothing, retries for 10 s and fails. | promises.md, stream/README.md | An overrule |
| D12 | If both ends are old or hold different histories, both stop and say why. | promises.md, stream.md | Both anchors were restored too |
| D13 | Of two machines with one key only one serves, and a fenced sender refuses all requests. | promises.md, stream.md | With a copied anchor the newest start wins; a second receiver with `fast_router = false` |
| D14 | Only the operations under "What deletes" remove or shorten a log file. | stream/README.md | |
| D15 | SIGTERM or SIGINT ends a node with status 0. | running.md | |

## Groups

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| G1 | A group of three or five survives the loss of any minority of members and their disks; accepted means synced on a majority. | promises.md, glossary.md | |
| G2 | A killed, paused or isolated leader is replaced in about half a second, and clients follow. | README.md, operations.md | Up to 1.1 s was measured |
| G3 | No follower or deposed leader gives a wrong answer. | promises.md | Replaced members that keep running form a majority |
| G4 | A member may return on an empty or old disk, and counts towards a majority only once it has caught up. | Owner, stream.md | |
| G5 | A stopped leader hands over first, and `scree group handover` does so on request. | operations.md | |
| G6 | Members can be added, replaced and restarted under load, the next as soon as `scree status` exits with 0. | promises.md, operations.md | Status lags a stop by 0.3 s |
| G7 | After most members restart together, the group waits for all, and the status names the absent one. | operations.md | |
| G8 | `scree group excuse` lets such a group go on, and loses nothing saved. | operations.md | What only that member accepted must be resent |
| G9 | A single endpoint can grow to a group, and three members to five, with the stream whole. | operations.md, stream/README.md | An empty, damaged or too old folder is refused; no shrinking |
| G10 | A sender group refuses plain clients after most of its members were replaced at once. | operations.md | `--allow-plain-clients` |
| G11 | A group reports a loss only once every member has said that it lacks those messages. | stream/README.md | |
| G12 | The shipped HAProxy configuration follows the leader, and `scree.v1.Leader` says `SERVING` at the leader. | operations.md, clients.md | |

## The mesh and blame

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| M1 | Whenever a path of honest relays over live links exists, delivery keeps progressing, also through relays that were corrupt earlier. | brief.md, promises.md | Under 48 kbit/s; a link's round trip over 5 s or a path's over a minute; known-issues.md |
| M2 | After a warm-up, throughput stays within a fixed fraction of that path's capacity: at least a third. | brief.md, README.md | Slow, lossy or jittery lines; stolen keys on shared lines; flooding; 28% in scheduled mode |
| M3 | 40,000 messages of 1 KB a second cross 600 relays, with 400 corrupt, corruption shifting and links flapping. | brief.md, promises.md | Overloaded machines |
| M4 | Hundreds of relay processes run on each machine, on up to 1,000 machines, under an injector that controls corruption and links. | brief.md | Run on at most 103 machines |
| M5 | Memory stays bounded whatever neighbours or clients do: 128 MB a relay, 2 GB an endpoint. | brief.md, promises.md, operations.md | Larger buffers or windows are set |
| M6 | Retransmissions, reports and signature checks do not consume the bandwidth that they protect. | brief.md, promises.md | About 1 Gbit/s of junk; parity doubles traffic under attack |
| M7 | A relay that drops 1 packet in 2,000 is detected from aggregate counts, and avoided. | brief.md, promises.md | It may hide among link failures or 400 corrupt relays |
| M8 | When throughput stalls, the sender collects signed accounts, blames a corrupt relay and routes round it. | brief.md, protocol.md | Careful droppers are never convicted |
| M9 | An honest relay is never permanently excluded, and one that was never corrupt is never excluded at all. | brief.md, promises.md | A thief has its key; a memory snapshot |
| M10 | Each exclusion names a relay, and stays listed with evidence that `scree evidence verify` checks with `root.pub` alone. | brief.md, operations.md | |
| M11 | Every exclusion ends: after 30 s, doubling each time up to a day, or at a re-key. | protocol.md, operations.md | |
| M12 | Delivery never waits for blame: an excluded relay is used if it is needed, and avoidance fades within minutes. | protocol.md | |
| M13 | Fallback modes take turns once data is 2 s overdue, flooding within 150 s, and the fast router returns after catching up. | protocol.md | |
| M14 | Replayed packets and handshakes do nothing, and an honest relay forwards no forged packet. | security.md | |
| M15 | Only links in the signed topology exist, and a stolen key alone attracts no traffic. | protocol.md | The thief answers at the relay's address |
| M16 | Links move to TCP by themselves if UDP is blocked or throttled, and back; `--links tcp` opens no UDP port. | running.md | A transport is forced |
| M17 | Links work on IPv4 and IPv6, with several addresses, NAT or a small MTU, and QUIC shares a full line with TCP. | promises.md, running.md | |
| M18 | The published figures repeat with their commands, such as a median of 64-69 ms and a p99 of 75-88 ms on `field`. | README.md, benchmarks.md | Other hardware; a busy host |

## gRPC, Rust and Python clients, and the send and read commands

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| C1 | A library producer resends until saved, and a reader yields each message once and in order, through any outage. | clients.md | The first connection must succeed |
| C2 | A producer that resumes from its bookmark under the same name has each message arrive exactly once. | clients.md | Python's `first_seq` can fail after pruning |
| C3 | A producer with bookmarks is told saved only for its own messages, even if another uses its name. | promises.md, scree.proto | |
| C4 | Another payload, key or headers under a used name and number fails with `ALREADY_EXISTS`; a resend keeps its first deadline. | clients.md, scree.proto | Without a bookmark: pruned, or the call asked for counts first |
| C5 | Python refuses a used name unless told where to resume, and Rust reports repeats in `Progress::skipped`. | clients.md | |
| C6 | Positions told to a producer are true, each sequence number once and in order. | promises.md, scree.proto | Absent once the sender's log lacks them |
| C7 | A resend under a forgotten dated name fails with `NOT_FOUND`, and is never duplicated. | clients.md | |
| C8 | A refusal leaves the call open, nothing from `next_seq` on was accepted, and a request without payloads only asks for progress. | scree.proto | |
| C9 | A silent call without a bookmark gets `CATCHING_UP` again, with exact numbers, once the sender has caught up. | scree.proto | |
| C10 | A reader that resumes from its mark never skips or repeats; a foreign mark yields nothing and `FAILED_PRECONDITION`. | promises.md, scree.proto | |
| C11 | A named reader that claims a message that the stream lacks is refused until reset, even if the receiver loses its data folder. | scree.proto, CHANGELOG.md | |
| C12 | `stop_at_end` ends with OK after all that the receiver held, and nothing beyond `Describe`'s end was saved or read before the call. | scree.proto | Plain clients must check the trailer `scree-end` |
| C13 | `allow_behind` reads without a sender, and at a hole fails after 10 s without backfill. | scree.proto | |
| C14 | Heartbeats come as asked, at most every 50 ms, cannot be forged, and show a live sender within 250 ms and a round trip. | scree.proto, clients.md | None while the receiver is away |
| C15 | The libraries call the sender dead after 1.5 s, and call a message stale if it is past its deadline or not known to be within `max_age`. | clients.md, _message.py | Wrong clocks |
| C16 | Clients work through TCP and gRPC proxies, never take a cut reply for the end, and ignore `http_proxy`. | clients.md, CHANGELOG.md | No endpoint behind the proxy at first connection |
| C17 | Each gRPC status means what the table says, and the endpoints serve reflection and `grpc.health.v1`. | clients.md | |
| C18 | Python's `send` blocks at its limits and has not taken the message after a `TimeoutError`; a `with` block ends once all is saved. | _producer.py | A signal handler or the block raises |
| C19 | Python threads may share a client, a forked child gets `Error`, `Reader.close` works from any thread, and exit never hangs. | clients.md, CHANGELOG.md, _reader.py | A child's own client needs grpcio 1.82 |
| C20 | The documented example consumer neither repeats nor skips a command when it crashes. | clients.md | |
| C21 | `scree send` sends one message a line, exits with 0 only when all are saved, and gives up after `--patience` without progress. | running.md | |
| C22 | Each `send` prints its producer name, and `--resume NAME` with the same input finishes without duplicates. | running.md | CRLF or BOM input interrupted before the upgrade |
| C23 | `send` strips line endings and a BOM, refuses UTF-16, lone CR and an unterminated last line, and sends `--files` unchanged. | running.md | `--unterminated` |
| C24 | `scree read` prints to the current end, fails at a payload with a line break, and writes only whole lines to a pipe even if killed. | running.md | A file can end in mid-line |
| C25 | `read` leaves out a stale message and names it on standard error; `--long` and `--json` print it marked `stale`. | running.md | |
| C26 | Reading confirms nothing; only `Confirm` or `scree confirm` does. | running.md, scree.proto | A crashed receiver can forget the last confirmation |

## Leases

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| L1 | Of the exclusive readers with one name, only one gets messages at a time. | promises.md, scree.proto | A frozen holder can wake in mid-command |
| L2 | If the holder dies, freezes or is cut off, a standby takes over within 2 s. | promises.md, clients.md | A restarted receiver or new leader first needs the sender |
| L3 | A standby starts right after the last confirmation, and skips nothing. | promises.md, clients.md | It repeats more if the receiver fails too |
| L4 | A fencing token comes before the first message, and tokens only rise, compared as text. | scree.proto | Both whole sites are restored |
| L5 | A lease lasts 1.5 s from its last renewal, position 0 only renews, and a displaced holder gets `ABORTED`. | scree.proto | |
| L6 | A holder that calls again with a token renewed within 1.5 s need not wait. | scree.proto, _lease.py | A failover voids the token |
| L7 | A Python exclusive reader without its lease keeps a confirmation until it has the lease again. | _reader.py | |

## Kafka

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| K1 | Java 4.3, librdkafka, kcat, kafka-python 3.0 and kafkajs 2.2 work unchanged, on one topic and partition, with offset = position - 1. | README.md, clients.md | No transactions, compaction, SASL or admin calls |
| K2 | A record is acknowledged only once it is saved, and with its true offset. | promises.md, clients.md | A retry of a pruned record is fenced or gets -1 |
| K3 | No retry duplicates or reorders a record, and producers that are not idempotent are refused. | promises.md, clients.md | `allow_non_idempotent` |
| K4 | After a failed record, that producer's later records get `PRODUCER_FENCED`. | clients.md | The failed one may be in the stream |
| K5 | A consumer group neither skips records nor replays what it committed synchronously. | promises.md | Asynchronous commits; both anchors lost or restored |
| K6 | A fetch of lost or rolled-back positions gets `TOPIC_AUTHORIZATION_FAILED`. | clients.md | |
| K7 | A group whose offset was pruned or may be lost gets `GROUP_AUTHORIZATION_FAILED`, until `scree offsets` sets it. | clients.md | The sender's machines were restored too |
| K8 | While the sender is away a commit waits and an offset request gets `COORDINATOR_LOAD_IN_PROGRESS`; the high watermark is -1 until it is heard. | clients.md | |
| K9 | Kafka clients follow a failover by themselves. | clients.md | A frozen leader holds them until their timeout, kafkajs longer |
| K10 | Values of 64 KiB, batches of 65,536 records or 4 MiB, and all four compressions are accepted. | clients.md | The batch exceeds the window |
| K11 | Fetched records gain `scree-accepted-unix-us`, which time searches use, and `scree-deadline-unix-us` if they have a deadline. | clients.md | |
| K12 | Offsets never expire, about 10,000 groups fit, and a group listed in `readers` holds back pruning. | clients.md | `offsets --start-over` |

## Access

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| A1 | Without TLS, the API, admin and Kafka addresses listen only on loopback. | promises.md, clients.md | |
| A2 | Without TLS, the admin address answers only to `localhost` or an IP address. | operations.md | |
| A3 | With TLS, a client can do only what its certificate lists: submit or confirm under a name, read, watch or admin. | promises.md, operations.md | A proxy that terminates TLS lends its rights |
| A4 | `--watch` sees status, metrics and evidence, and runs no operator command. | operations.md | |
| A5 | A Kafka producer needs `--submit 'CLIENT-*'`, and a consumer `--read` and `--confirm GROUP`. | clients.md | |
| A6 | Certificates from any X.509 authority work. | operations.md | |
| A7 | Listing a certificate in `revoked` and reloading refuses it and closes its connections. | operations.md | |
| A8 | An expired certificate is refused for new connections, and issuing it again and reloading renews it. | operations.md | |

## Membership and keys

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| E1 | Relays, links, addresses and keys can change while the stream runs. | promises.md, operations.md | |
| E2 | A published change reaches every honest node, even one that was away or has old keys. | promises.md, protocol.md | |
| E3 | No node accepts a forged change, or a charter older than one that it has had. | promises.md, operations.md | It has lost every copy of the membership log |
| E4 | A retired key is worthless once the other end knows. | promises.md | As E3; it still signs receipts and decrypts recordings |
| E5 | Each `scree member` command prints what it signed, and can be run again if interrupted. | operations.md | |
| E6 | `member undo` takes back any of the last 20 changes. | operations.md | |
| E7 | `publish` names the nodes that have not confirmed within 30 s, and fails if an endpoint is among them. | operations.md | |
| E8 | `publish` refuses a change that would shut out a running endpoint. | operations.md | `--force` |
| E9 | `publish` refuses the file of a restored offline CA until `member restate` is run. | operations.md | |
| E10 | A re-keyed relay switches keys by itself, and rotating an endpoint's key does not stop the stream. | operations.md | |
| E11 | Changing the root key by the documented steps loses no message. | operations.md | |
| E12 | Charters and certificates last two years, and an expired charter stops nothing. | operations.md | |
| E13 | Charters can still be installed by hand, and `scree install` follows symbolic links. | operations.md, CHANGELOG.md | |
| E14 | No node needs `root.key`, and in a deployment no node's key leaves its machine. | running.md | |

## Backup, restore, upgrade and deployment

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| B1 | An endpoint on an empty data folder or a backup of any age resumes within seconds, and is backfilled while the stream runs. | operations.md, stream/README.md | The anchor is touched; a pruned mark from before format 3 |
| B2 | Once `scree status` exits with 0 after that, the other end's disk may be replaced. | operations.md | |
| B3 | A lost site is replaced with a new key and an empty folder, and nothing saved is lost. | operations.md, evacuation.md | If the other end restarts meanwhile, both stop for an overrule |
| B4 | A key is valid only with its anchor, so a copied configuration folder cannot serve. | operations.md | An overrule |
| B5 | A returning sender with accepted messages that its successor never saw stops and names them. | operations.md | |
| B6 | A replaced sender's successor refuses calls without a bookmark, and a rolled-back receiver readers that resume without a mark. | operations.md | `--allow-plain-clients` |
| B7 | Two stopped old ends go on by themselves once the newest folder of either is back. | operations.md | |
| B8 | An overrule accepts only the loss that was named, for one session, and status lists it as `rolled_back` or `unsaved_lost`. | operations.md, stream.md | |
| B9 | Putting back a backup's `.log` files repairs a `data_lost` range. | operations.md | |
| B10 | A planned evacuation and return lose nothing: `drain` waits until all is saved, producers go on, and readers change nothing. | promises.md, evacuation.md | A member that loses its disk forgets the drain |
| B11 | Data stored by 1180cf8, 96a3072, 5d7c667 and cdcd9d7f (formats 1 to 4) opens whole in every later release. | Owner, testing.md | Formats 1 and 2: files before a gap, and a backup's last commit |
| B12 | A program that follows the user documents of a released commit keeps working, and the API keeps its names, numbers and meaning. | Owner, scree.proto | Three lists of changes in CHANGELOG.md |
| B13 | The upgrade to 0.4.0 loses nothing, clients may keep running, and an interrupted conversion can be started again. | CHANGELOG.md | The stream pauses |
| B14 | From 0.4.0 on, nodes can be upgraded one at a time; while endpoint protocols differ, the stream waits and loses nothing. | promises.md, operations.md | |
| B15 | An unknown format is refused, and going back to an old version is safe. | promises.md, operations.md | It gives up everything sent since |
| B16 | `upgrade.yml` restarts a tenth of the relays at a time, then receivers, then senders, and stops unless the status is good. | operations.md | |
| B17 | Deployment takes eight commands at any size, and `deploy.yml` is safe to run again: it never changes a started node's files. | operations.md | Tested only on ten containers |
| B18 | Installing the package restarts nothing, purging it keeps keys and data, and a unit sees no other node's key. | operations.md | |
| B19 | The container image runs a relay by default, as user 65532 on `/node`. | operations.md | |
| B20 | `scree plan` without `--dir` only reports how many relays, providers or regions must fail to cut the stream. | operations.md | |
| B21 | `init` never overwrites a mesh, and only `init` can begin a stream. | running.md | Its `data` folders are handed out again |
| B22 | `scree check` tests configuration, keys, folders and addresses, and changes nothing. | running.md | It does not look for log damage |
| B23 | SIGHUP reloads the key, charter, `[neighbours]` and TLS, or nothing if any is invalid. | running.md | |
| B24 | The demo, the quick start, the group trial and every other documented command work as written. | README.md, promises.md | |

## Status and monitoring

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| W1 | `scree status` exits with 0 if all is well, 1 on a warning, 2 if critical, and 3 without an answer. | watching.md | 0 for 0.3 s after a member stops |
| W2 | The status names a fault's true cause with a listed reason, and a stop's remedy; a harmless attack is no finding. | promises.md, watching.md | |
| W3 | `no_path` comes after 1.5 s of silence, `behind` and `stuck` after 3 s, and `upkeep_hangs` and `reader_lags` after 30 s. | watching.md | |
| W4 | `one_copy` or `member_refilling` shows while a disk is backfilled, and `expiring` 90 days ahead. | watching.md | |
| W5 | Up to eight disjoint paths that delivered within 10 s are counted, and `few_paths` comes about 25 s after fewer than three work. | watching.md | In a fallback mode; the topology has no more |
| W6 | `scree fleet` shows each node's last contact, version, serial and links, and `--wait 0` answers at once. | watching.md | Corrupt relays can lie |
| W7 | The status page shows rate, latency, paths and why each relay has its standing. | watching.md | Honest relays can show as avoided |
| W8 | `/livez` is 200 unless stuck for 10 s, `/readyz` only while serving clients, and `/healthz` unless a finding is critical. | watching.md | |
| W9 | `/metrics` has no label for each relay or producer, and `/history` has each second of five minutes. | watching.md | |
| W10 | The admin address serves at most 200 requests a second, and monitoring cannot slow the stream. | watching.md | |
| W11 | An endpoint logs each finding, exclusion, operator command and connection, as `SCREE_LOG` and `SCREE_LOG_FORMAT` say. | watching.md | Lines are dropped and counted in overload |

## Limits and refusals

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| R1 | A message holds up to 64 KiB, plus 32 KiB of key and headers, and a larger one is refused. | clients.md, scree.proto | |
| R2 | Every command has `--help`; one that fails says why and exits with 1, or with 2 for wrong arguments. | running.md | `status` has its own codes |
| R3 | 16,000 producers and 256 readers fit, or 12,000 producers with a TLS connection each; others get `UNAVAILABLE` with the reason. | security.md | Fewer at a group; needs 20,000 open files |
| R4 | One certificate holds at most three quarters of a budget, and one without rights a 28th. | endpoint/README.md | Several certificates together; CPU |
| R5 | A flood of handshakes on the API port does not affect connected clients. | security.md | |
| R6 | 262,144 dated names are remembered, and 4,194,304 other names kept for good. | clients.md | |
| R7 | Unknown keys, port 0, out-of-range sizes, and paths that are empty or begin with `~`, `$` or `%` are refused. | running.md, CHANGELOG.md | |
| R8 | Damaged PEM files, wildcard or shared roster addresses, and topologies without a path are refused. | CHANGELOG.md | |
| R9 | A secret key needs mode 600 or 400, or 640 or 440 if root owns it. | running.md | |
| R10 | Text files may have a BOM, CRLF or UTF-16, and hold 1 MiB (keys), 512 MiB (the mesh, up to a million relays) or 16 MiB. | running.md | The input of `send` |

## Added since 0.4.0

### Several streams

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| X1 | A mesh carries up to eight streams in both directions, between single ends or groups, and each keeps S1 to S8 and D1 to D14 by itself. | streams.md, promises.md | |
| X2 | Bookmarks, marks, fencing tokens, receipts, rights and Kafka offsets pass only in their own stream. | streams.md | |
| X3 | A stream that is full, stopped or damaged holds up no other, and one that cannot be opened is tried at least every 30 s. | streams.md | `main` has no leader, or its volume hangs at a start |
| X4 | Live streams get at least two thirds of M2's rate, and bulk ones a ninth. | streams.md | As M2; relays hold bulk back for a minute |
| X5 | A further stream leaves the disk room that `main` needs, and takes at most its `window_bytes` of further memory. | streams.md | |
| X6 | A stream can be added to a running mesh or removed by the documented steps, and one that a config leaves out raises a warning. | streams.md | |
| X7 | Without `--stream`, `status`, `drain`, `handover`, `excuse`, `check`, `scan` and `backup` cover all streams. | streams.md | |

### Tunnels

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| T1 | Each side gets a prefix of what the other wrote, and a clean end only after all of it. Half-closes pass, and all else is a reset. | tunnels.md | |
| T2 | Bytes that take over `--max-delay` are never delivered, whatever the sites' clocks say. | tunnels.md | |
| T3 | A shorter outage loses nothing, and a restarted tunnel replays nothing. | tunnels.md | |
| T4 | A tunnel connects only to its own `--connect` address, and ignores other producers. | tunnels.md | |
| T5 | A slow reader pushes back only its writer, and a greedy connection delays others by at most a quarter of `--max-delay`. | tunnels.md | Dozens of stuck readers |

### Backups, salvage, rot and pruning

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| F1 | `scree backup` copies a running end with all that was synced when it began, less what was pruned, and without anchor or keys. | operations.md | |
| F2 | It and `--verify` exit with 0 only if the copy is whole and a start would take it. | operations.md | |
| F3 | One member's backup serves a whole group, and one restore brings back all streams. | operations.md, streams.md | |
| F4 | What a log gives up is kept in `.aside` files, fills any gap that it fits, and raises `set_aside` until it is saved or skipped. | recovery.md | |
| F5 | `salvage --submit` keeps names, numbers, deadlines and times, doubles nothing under one name, and names what it leaves out. | recovery.md | A program was run again under a new name |
| F6 | Parity repairs any two bad blocks of 4 KiB in a closed file, or a run of 3%, without the other end. | stream.md | `parity = false`; the open file |
| F7 | `scree scan` reads the whole log and fails on damage. The open file is scanned about twice a minute. | recovery.md, stream.md | |
| F8 | Files that a gap cuts off are neither served, pruned nor called lost, and `vouch` refuses those that contradict the stream. | recovery.md | |
| F9 | Pruning keeps the disk within `keep_bytes`, the window, four log files and parity, and removes a slow stream's messages within a quarter of `keep_seconds` or 20 s. | operations.md, stream.md | As S12 |
| F10 | The receiver keeps each exclusion's evidence, and gives a new sender each key's last 32. | operations.md | While `evidence_uncopied` shows |

### Clients

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| N1 | Every repeat is compared with the stream's message or refused, also without a bookmark. | promises.md | Two programs share a name and one asks for counts |
| N2 | A request is accepted whole or refused whole in a crash too, whatever its size. | promises.md | |
| N3 | A reader can begin at the oldest message, now or at a time, and a named one never beyond its first unconfirmed message. | clients.md | |
| N4 | `read --exec` confirms only the marks that its program prints, and holds the lease until that has exited. | running.md, scree/README.md | |
| N5 | It fails if the program prints anything else, exits early or exceeds `--time-limit`, and kills its process group if the read is killed. | running.md, scree/README.md | |
| N6 | `scree read` takes a line back from a pipe when it expires or the lease is in doubt, also if the read is killed or stopped, and refuses sockets. | running.md | A filter has read it; both processes are killed |
| N7 | A standby repeats nothing whose confirmation succeeded, and exclusive readers are refused wherever they could skip or repeat after a rollback. | promises.md, clients.md | The receiver is restored from before a takeover that the sender never saw |
| N8 | A Kafka group that has committed nothing goes on where it began or is refused, and only an operator moves an offset back. | clients.md | A new librdkafka group loses the partition as it starts |
| N9 | Overlapping sends of kafkajs across a failure are fenced and not reordered. | clients.md | Its retry settings are changed |

### Status, membership and upgrades

| Id | Promise | Source | Withdrawn when |
|---|---|---|---|
| O1 | An exit code of 0 from `scree status` means that any one machine or disk may go now. | watching.md | Unread damage beyond parity; `--stream` |
| O2 | The status, the page and the metrics answer alike: can I send, is my redundancy intact, and whom do I call? | watching.md | |
| O3 | A relay, provider or region is named only if checks keep failing there, so busy cores and flapping links accuse nobody. | watching.md | Lying neighbours; a thief of its key |
| O4 | `provider_down` and `region_down` show about 10 s after three quarters of the relays are down. | watching.md | It has all of an end's neighbours; a gang |
| O5 | An idle stream takes about 0.6 GB a day, and raises no finding. | running.md | Several paths, heartbeats or loss |
| O6 | An end that starts asks its neighbours for the membership log, so a restored one keeps withdrawn keys out. | security.md | No honest neighbour answers within 3 s |
| O7 | A reload takes whatever is valid, and revokes even beside a broken file. | running.md, CHANGELOG.md | |
| O8 | `scree-rehearse` plays an inventory, and exits with 1 if a message stayed unsaved. | operations.md | |
| O9 | A running mesh of 0.5.0 upgrades relay by relay, and its ends with a pause and no loss. Relays of 0.4.0 and 0.5.0 work beside new ones. | CHANGELOG.md, promises.md | |
| O10 | Folders of format 5 open whole and get their parity, and earlier versions refuse format 6. | CHANGELOG.md | 0.5.0's `reinstate` |
| O11 | Under the main attack and with pruning on, memory, disk and the p99 stay flat. | operations.md, promises.md | The list of exclusions grows |
