# Evidence could be lost without a warning

**Found by** a reading of the site's code.

**How it showed.** A receiver's status said nothing of cases that only it had. A site without `main`'s folders lost all its cases in a crash.

**Cause.** Only the sender knew what had crossed, and both casebooks lay in `main`'s folders.

**Fix.** The receiver learns that from the sender's digests and cases, and warns `evidence_uncopied` too. A site without those folders keeps its cases in each further stream's anchor, and any later start takes them in.

**Test.** `the_receiver_knows_whether_its_cases_have_crossed_in_each_session` in `site/case_mirror.rs`, and `test_it_also_outlasts_a_crash...` in `tests/test_evidence.py`.

**Cost.** A receiver with cases warns for a few seconds after each new session. A case is in that anchor a quarter of a second after it is listed.
