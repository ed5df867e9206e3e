# `send` signed several commands as one

**Found by** an independent test of the producers.

## How it showed

Lines that ended in CR alone were one message if an LF followed, as `grep` adds one. UTF-16 with LF alone, no mark and
other characters than ASCII was signed as binary lines.

## Cause

A CR was refused only in a last line without a newline, for the sake of formats such as HL7. UTF-16 was judged line by
line.

## Fix

A CR within a line is refused, since nothing tells the two apart. So is input whose first read is whole lines of text in
UTF-16.

## Test

`lines_that_end_with_cr_alone_are_not_sent_as_one_message` and `no_half_of_utf16_is_sent` in
`crates/scree/tests/plain/sending.rs`.

## Cost

Messages with a CR in them need `--files`, as does binary input that reads as UTF-16 text.
