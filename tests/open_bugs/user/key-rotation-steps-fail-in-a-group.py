#!/usr/bin/env python3
"""operations.md, "Rotating an endpoint's key", and recovery.md, "An endpoint's key stolen", which refers to it, work as written (B24).

Trigger: the ends are groups of three, as in "First deployment". Expected: the steps work, or they say what a group does instead.
"""

from rig import *


def play():
    mesh = Mesh(members=1 if CONTROL else 3)
    it = mesh.sites["sender"][0]
    made = scree("rekey", "--config", it.config)
    open("sender.pub", "w").write(made.stdout)
    signed = scree("member", "--dir", "ca", "rekey", "sender", "--key", "sender.pub")
    steps = manual("operations.md", "Rotating an endpoint's key")
    is_told = re.search(r"group|member-lost|member replace", steps)
    verdict(
        signed.returncode != 0 and not is_told,
        "the second step to work, or a word about groups",
        f"`scree rekey` exits with {made.returncode}, and `member rekey` with {signed.returncode}: {signed.stderr.strip()[:100]}",
    )


main(play)
