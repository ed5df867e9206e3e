# A published change made an empty folder pass for the anchor

- **Found by** an independent test of the operator's tools.
- **How it showed.** An endpoint had its anchor beside its configuration, and the systemd unit made an empty folder beside the data. After any published change, the next start took that for the anchor, and the stream stopped.
- **Cause.** Two rules chose the folder. The start took the first that had files, and the copy of the membership log went into the first that existed.
- **Fix.** Both ask `anchor_place::find_usual`.
- **Test.** `a_change_does_not_make_an_empty_folder_pass_for_the_anchor` failed without it.
- **Cost.** The anchor is listed each time that the copies are looked for.
