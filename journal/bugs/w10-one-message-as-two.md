# W10: `scree read` printed one message as two commands

**Found by** the review of 96a3072.

## How it showed

The payload `note: do not\nopen 17` came out as two lines, with exit code 0.

## Cause

Payloads were printed as they are, one to a line.

## Fix

The command prints all before such a payload, and then fails with its position and points to `--long`. A line break is whatever a common
language takes for one: LF, CR, VT, FF, the separators 0x1c to 0x1e, and U+0085, U+2028 and U+2029. A last CR passes, so CRLF input still comes out as it went in.
`--long` escaped all of these already, in names too.

## Test

`one_message_is_never_printed_as_two_lines` in `plain/reading.rs`. `a_second_send_is_never_taken_for_a_repeat_of_the_first` had demanded the two lines.

## Cost

Payloads with those bytes need `--long`. Speed was not measured.

**Attacked.** The script passes, and a reading of the three forms of output found no other way to two lines.
