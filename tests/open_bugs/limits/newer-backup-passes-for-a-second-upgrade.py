#!/usr/bin/env python3
"""A member is upgraded on an older backup, and is later restored from a newer one of 0.4.0. It refuses to start, though no
upgrade was taken back. With --control it is upgraded on its current folder."""

from rig import *

MEMBER = "sender.1"


def restore(m: Mesh, backup: str) -> None:
    shutil.rmtree(m.path(MEMBER, "data"))
    shutil.copytree(backup, m.path(MEMBER, "data"))


def run_and_save(m: Mesh, line: str) -> None:
    m.start()
    need(m.healthy(40), m.all_reasons())
    m.save([line], program=m.program)


def play() -> None:
    m = Mesh(members=3, program=old("cdcd9d7f"))
    for backup in ("older", "newer"):
        run_and_save(m, backup)
        m.stop(*m.nodes())
        shutil.copytree(m.path(MEMBER, "data"), backup)
    if not CONTROL:
        restore(m, "older")
    m.program = SCREE
    run_and_save(m, "upgraded")
    m.stop(MEMBER)
    restore(m, "newer")
    m.start(MEMBER)
    is_refused = lambda: "an upgrade that was taken back" in m.log(MEMBER)
    need(until(lambda: is_refused() or m.healthy(0), 40), m.all_reasons())
    verdict(is_refused(), "a backup of any age to start", m.log(MEMBER, 1).strip())


main(play)
