# A tunnel dropped an urgent byte

**Found** by an independent test of the connectors: `open 17` arrived as `open 1`, with a clean end.

**Cause.** Without `SO_OOBINLINE` a read passes over the urgent byte.

**Fix.** The byte is read in line, and sent on as urgent data. A read stops before such a byte, so `POLLPRI` before and after the read tells whether it began with one. That needs no `ioctl` of our own.
A reset, which was the other option, would have broken telnet and FTP.

**Test.** `test_seeded_stories` compares the bytes and the urgent mark with plain TCP.
