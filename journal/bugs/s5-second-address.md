# S5, sequel: the Rust client never tried a name's second address

**Found by** a tester of the transport. It came with [the client's own line](s5-longest-message-on-a-narrow-line.md).

## How it showed

`scree send` could not reach a name whose first address was silent.

## Cause

That address had the whole wait, each time.

## Fix

Each address has its part of the wait.

## Test

`a_silent_address_does_not_hide_the_next` in `api/src/line.rs` fails if the first has it all. The tester's script passes.

## Cost

None against c69c06f.

**Attacked.** It held for names with up to eight addresses, of which the first was silent or refused. A name with none alive failed in 5 s. Slow lookups and long lines were not tried.
