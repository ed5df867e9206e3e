# A CR within a line is refused

`a_line_is_sent_without_its_ending_and_byte_order_mark_and_is_otherwise_unaltered` expected `a\rb\r\r\n` to be sent as `a\rb\r`.
That is [the bug](../bugs/send-joins-lines-that-end-in-cr.md). The row now has `ab\r\r\n`, and still shows that only one CR is dropped.
