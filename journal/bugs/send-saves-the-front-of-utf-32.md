# `scree send` saved the front of UTF-32

- **Found by** reading the code.
- **How it showed.** Lines were cut at the byte 10 within a character, and sent as binary.
- **Cause.** Only UTF-16 was looked for.
- **Fix.** The start of the input is tried in both widths and both byte orders.
- **Test.** `no_part_of_utf32_is_sent` in `plain/sending.rs`.
- **Cost.** Binary input that is also such text needs `--files`.
