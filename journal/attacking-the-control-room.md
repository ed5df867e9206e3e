# Attacking leases, credit and the Kafka front end

**Summary.** The stream itself lost nothing. Three faults gave a consumer a wrong answer, and three smaller ones turned up beside them.
The storms ran real processes with two relays, at 100 to 800 messages a second, on a crowded machine with data in memory. Their scripts are kept apart.

## Found

| fault | how it showed | mend |
|---|---|---|
| A standby repeated up to 4,129 commands | the first storm | [W18](bugs/w18-standby-repeats.md) |
| Two readers can be active for 1.5 s. A new leader gives the lease at once to any call with a token, even if that was on its way while another took over | by reading, and then against a stub | a client whose lease has run out by the time of such a grant waits for 1.5 s. Making the receiver wait would cost each failover that long |
| A Kafka group silently replayed 1,862 records, after a quiet site was put back | a case made for it | [the sender's verdict is now the sign](kafka.md#consumer-groups). Six tries to lose that sign by a kill failed |
| The guide's consumer skipped confirmed commands if its store was new or old | by reading | it stops, as the Rust example does |
| Both examples' standbys ended after 5 s if a frozen holder had the database's lock | by reading | they wait |
| `scree drain` waited in vain for a member that had lost its order with its disk, and blamed unsaved messages | twice in a storm | it fails at once, and names the member |

## Held

| attempt | what was checked |
|---|---|
| Four gateways of both clients, and later two example consumers. The holder is killed or frozen along with each fault of an end: a kill, a pause, a cut, a handover, or empty or old disks at one member or at all | tokens, overlaps, gaps, repeats, tickets' positions, times, and the example's sum |
| A sender's group evacuated and brought back: drained, killed, and member by member | all 47,699 messages were where their producers had been told |
| [Credit](saved-on-credit.md), in 255 rounds. Receipts are late or a disk is full for about the 250 ms at which it is withdrawn. Then one end or both are killed, and one gets an empty disk, an old one, or one of a moment ago | no count fell, no end was false, and nothing accepted was lost |
| The audit's storms with power cuts and corrupt relays, seeds 73000 to 73005 with lone ends and 73010 to 73015 with groups | 12 of 12, on a build that also had unfinished work on speed |
| Three Kafka storms of 50 s. Of three producers one times out after 1.5 s, and consumers come and go with either reset | 112,046 records: order, offsets, no skip, and no replay of a commit |
| The right to watch, with six methods on ten paths at each end | every order got 403 |

Three of the gateways' storms first failed my bound of 40 repeats, with up to 352. In all five cases the holder was a pipeline that was killed within about a second of printing a backlog,
and I had not recorded how far its `scree confirm` had got. With a consumer that waits for each confirmation, of every fifteenth command, the same seeds repeated at most 15 over 77 tokens.

## Not shown

- **The lab's power cut undoes nothing in an anchor,** where the credit is noted. Only the trial's simulated disks tear that note.
- No storm put back a lone end's anchor.
- A corrupt neighbour's parking and knocking was tried only in `quic/tests/outages.rs`, for panics and memory. The fleet's new frames were only read.
