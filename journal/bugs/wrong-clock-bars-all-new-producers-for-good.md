# A wrong clock barred all new producers for good

**Found by** independent tests of the core and of the producers.

## How it showed

The sender's site was a year ahead for 70,000 short producers. Once the stream began to forget names, each new dated name was refused, with
all clocks right. A sender whose clock was a week behind had each new Kafka producer fenced.

## Cause

The stream remembered only the last date that it had forgotten, and the sender dated Kafka's ids by its clock alone.

## Fix

The checkpoint has up to 64 runs of forgotten dates, and joins the closest. The sender dates a Kafka id past any run that its clock lies in.

## Test

`a_spell_with_a_clock_that_was_ahead_bars_no_later_name` in `producers.rs`. `a_clock_that_steps_back...` read the one date, and now demands that no name looks new.

## Cost

Up to 1 KB in a checkpoint, in format 5.

## What is left

A name that a client dates within a run is refused, since it may be a resend. That happens while the client's clock is behind by more than
the stream remembers, and once more when the true time reaches the wrong spell, for as long as that lasted. The refusal is clear, and
`scree send` then takes an undated name. A date that format 4 has forgotten still bars all before it.
