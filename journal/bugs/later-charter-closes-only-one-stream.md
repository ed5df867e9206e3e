# A later charter's note closed only one stream

**Found by** a reading of the site's code.

**How it showed.** With all but one stream's folder restored from before a change, `main` started on the old keys.

**Cause.** The start looked for such notes only in `main`'s folders.

**Fix.** It looks in every stream's. If one shows such a note only when it opens late, the process ends.

**Test.** `a_later_charters_note_in_any_streams_folder_keeps_the_whole_machine_from_serving` in `several_streams/opening.rs`.

**Cost.** A start or a reload waits half a second for a folder that hangs.
