# C5: a producer forges lines in the log, and a neighbour floods it

**Found by** the review of 96a3072.

## How it showed

A producer put a line break and terminal codes in its name, and provoked a conflict. The sender's log got a forged line, and `scree status`
cleared the screen. A neighbour had QUIC log 50,000 lines in a second.

## Cause

The name went into the finding as it was. The libraries' own warnings, which have no limit, reached the logger.

## Fix

Every line of the log and every finding has its control characters spelt out, whatever their source. Libraries log only at the levels
`debug` and `trace`.

## Test

`logs::a_producers_name_forges_no_line_and_steers_no_terminal` in `crates/scree/tests/plain`. The flood is tested with the hostile QUIC
calls: `wrong_tokens_do_not_fill_the_log` in `plain/links.rs`.

## Cost

A library's warning shows only with `SCREE_LOG=debug`.

**Attacked.** The script passes, and reading the code found no way round the escaping.
