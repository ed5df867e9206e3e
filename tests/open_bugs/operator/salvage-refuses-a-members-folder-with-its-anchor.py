#!/usr/bin/env python3
"""`scree salvage` fails if it is given a lost member's data folder and anchor, as the manual advises.

Promise: "For a machine that will not return, give its data folder or its anchor in place of `--config`, and best both"
(docs/recovery.md; B24, F5).
Trigger: a sender group's site is lost with unsaved messages.
Expected: they are submitted.
With --control only the data folder is given.
"""

from rig import *


def play():
    m = Mesh(3)
    m.start()
    m.must_be_well()
    m.stop_relays()
    accept_unsaved(m, ["one", "two"])
    tarrow = m.sites["sender"]
    [it.kill() for it in tarrow]
    m.start_relays()
    move_site(m, "sender", [Machine(m, "sender", 3 + it.k, it.node) for it in tarrow])
    m.must_be_well()
    done = scree("salvage", tarrow[0].data, *[tarrow[0].anchor] * (not CONTROL), "--at", m.admins("sender"), "--submit")
    got = m.read().stdout.split()
    verdict(got != ["one", "two"], "['one', 'two']", f"{got}, exit {done.returncode}: {done.said}")


main(play)
