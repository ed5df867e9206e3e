# G7: a dropper that hinted at a stall first was never found

**Found by** the review of 96a3072.

**How it showed.** `churn+volley` lost 1 packet in 2,000 for two minutes. It had no strikes at all, was never named, and stayed on the busiest route.

**Cause.** The hint counted as the link's failure. The loss of the same packet then counted as a repeat of that, and a repeat brings no blame.

**Fix.** Data that is lost over a link that works is a repeat only of other lost data. A link works if its giver says so, or if it has carried a later packet. This holds however much else is lost.
Blaming every loss after a hint was tried too: where links flap it gave strikes to every relay in use.

A dropper that feigns a whole outage for each loss does just what an honest relay does whose link flaps, so nobody can name it. Its link is priced for the outages, like any other.

**Test.** `a_dropper_of_one_in_2000_is_avoided_although_it_hints_at_a_stall_before_each_loss` in `testing/sim/tests/forwarding_graphs.rs`. A test in `attacks.rs` demanded that the hint works,
at a loss of 1 in 25. It now demands that it does not.

**Cost.** None measured. In a flapping mesh of 60 with 30 corrupt, as many honest relays were avoided as before.

**Attacked.** Inside a siege the bug was still there, and that part follows.

## In a siege

### How it showed

With flapping links every busy relay was *avoided* nearly all the time, even one that lost nothing. So the name did not tell the dropper from an honest relay, and it stayed in use as much.

### Cause

A busy relay in `corvane` carries some 150 packets a second, so this dropper loses one in 13 s, which is about as long as strikes last. An honest relay gets more blame than that from two sources.
At each end of an outage packets are lost on a link that seems to work. And each loss at a corrupt neighbour is shared at once and for good, before that neighbour has shown what it is.

### Fix

`router/droppers.rs` counts only losses that no outage explains: the giver's planned exit delivered before, during and after the loss, and the packet did not turn up late. What a relay pleads plays no part,
and a pleaded detour is charged to the exit that it left. In three runs of `corvane`, 7 of 485 such drops fell between two honest nodes.
Drops are kept by link for a minute ([now longer](g7-dropper-cleared-by-detour.md)), and twice a second all are shared out anew among the links' ends. So a neighbour that is found out later takes its drops back.
A suspect is shown as avoided and is priced. While over 0.5% of data is lost, strikes alone no longer show a relay as avoided. Exclusions and evidence are untouched.

### What can still hide

- A dropper whose link stays silent for 250 ms round each loss, or that drops only what meets a real outage. An honest relay does just the same.
- One that has stolen the keys of the next two relays, and reports the loss between those. They become suspect in its place.
- One that feigns an outage of an idle link, with its hint, or pleads a detour for a whole run of losses, or drops only what is bound for a worse dropper. See [the choosing dropper](g7-choosing-dropper.md#what-is-open).
- One that drops only on one link cannot be told from the relay at its other end. Both are shown as avoided while they have strikes, and the link is priced.

Several corrupt neighbours can likewise have an honest relay avoided for some minutes. That excludes nobody, and a suspect is used when the other paths are worse.

### Test

`a_dropper_of_one_in_2000_is_told_from_an_honest_relay_in_a_siege_whatever_it_pleads` in `corridors.rs`, and three tests in `droppers.rs`. Without the fix the honest relay is named in 60 s of 60.
It replaces an expected failure whose mesh had no honest path, so that its "honest" relay lost as much as its dropper.

### Cost

32 bytes for each link and direction, at the endpoints only. No format changes.

**Attacked.** In a small siege with real processes an even dropper was shown as avoided for over 90% of the time. One that reports its losses on an accomplice's idle link was mostly not shown, and one that drops only an idle link's first packet hid in two runs of four.
