# `plan` counted one provider as two Unicode forms

**Found** by an independent test of the reports.

**How it showed.** With an accent as a character of its own in some rows, `scree plan` said that two providers must fall, where one would do.

**Cause.** `Label::fold` evened out only case and spacing.

**Fix.** It takes the form NFKC first. The status groups relays by the same function.

**Test.** `a_provider_counts_once_whether_or_not_its_accents_are_characters_of_their_own`.

**Cost.** One more dependency, `unicode-normalization`.
