# A tunnel dropped bytes when a socket failed

**Found** by independent tests of the connectors. Of 30 TLS clients that wrote a command and closed, 7 to 16 got through. A slow reader got 56% of a file whose writer had closed.

**Cause.** Any error of a socket ended both directions at once, and the far tunnel acted on `Reset` ahead of the bytes that it held. A close with unread input causes such an
error, and so does the keepalive to a socket that the writer's kernel has forgotten.

**Fix.** An error ends only the writing. The socket is read dry, and `Closed` follows its bytes. The far tunnel closes once the program's machine has acknowledged all, cleanly only if the
end had come. A write's error is kept, since it takes the reset from the next read. `Gone` tells the far tunnel early, or a program that writes and never reads would hold the connection for ever.

**Tests.** `test_seeded_stories` and `test_a_slow_reader_gets_all_although_the_writers_socket_is_long_gone`. Both fail with 2c3666fd.
