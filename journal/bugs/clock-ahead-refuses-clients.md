# A clock that is years ahead refuses clients, and nothing named the clock

**Found by** reading the known issues. The refusal stays, and `EXPIRED` in `tests/test_clocks.py` is still expected to fail.

**Cause.** The endpoint has only its own clock to judge a certificate by. The client was told `CertificateExpired`, and its operator renewed a certificate that was sound.

**What was done.** The error of Scree's clients and of `scree status` now says that the endpoint's clock is wrong if the certificate is still valid. That test checks the words.

| Option | Why not |
|---|---|
| Judge by the last time that the endpoint had noted on its disk | A machine that was off for long would admit certificates that have really expired |
| Heed no expiry while the endpoint's own certificate seems expired | It may really be so, and a thief's client does not mind that |
| Ask the other end for its time in that case | This looks sound, since it takes two faults to admit an expired certificate. It needs a new message between the ends, and was not built |
