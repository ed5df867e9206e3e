# TCP keeps a lossy link after the policer is gone (open)

**Found by** an independent test of the links' fixes. They have made it much likelier.

**How it shows.** A link moves to TCP because UDP is throttled. The throttling ends. At 10% loss the link then carries 13 to 37 of 150 messages a second, and tries no UDP, in 7 of 8 runs, against 1 of 6 at cdcd9d7f.

**Cause.** In `judge_trial`, `is_answered_better` holds for the whole stay on TCP, which can last 1,024 periods.

**Fix.** None was tried. The change is kept, since without it a link stood for up to 134 s of 170 beside a working TCP, and never left a UDP that was throttled one way.

**Test.** `tests/open_bugs/links/tcp-keeps-a-link-after-the-policer-is-gone.py`, expected to fail.
