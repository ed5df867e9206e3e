#!/usr/bin/env python3
"""Upgrade from 96a3072 (or the commit given), go back to the backups as CHANGELOG.md says, run on, and upgrade again. That
release has no anchors, so there are none to put back, and those of the first upgrade stay. The second upgrade passes
`scree check`, and then both ends stop, with all of the stream in both folders. With --control there is no first upgrade."""

from rig import *


def play():
    before = old(([a for a in sys.argv[1:] if a[0] != "-"] or ["96a3072"])[0])
    m = Mesh(program=before)
    for end in m.ends:
        m.edit(end, lambda text: re.sub(r"(?m)^(ground|packet_interval_us|copies) = .*\n", "", text))

    def send(line, program):
        need(m.healthy() and m.send([line], program=program).returncode == 0, f"{line} not saved")

    def upgrade():
        for node in m.nodes():
            checked = scree("check", "--config", m.config(node))
            if checked.returncode:
                verdict(False, "an upgrade that works or is refused in step 6", checked.said)
        for node in m.nodes():
            m.stop(node)
            m.start(node, program=SCREE)

    m.start()
    send("one", before)
    if not CONTROL:
        time.sleep(1)
        sh("cp -a mesh backup")
        upgrade()
        send("given up", SCREE)
        m.stop(*m.nodes())
        for end in m.ends:
            sh(f"rm -r mesh/{end}/data; cp -a backup/{end}/. mesh/{end}")
        m.start()
    send("two", before)
    send("three", before)
    upgrade()
    goes_on = m.healthy(30) and m.read().stdout.split() == ["one", "two", "three"]
    verdict(not goes_on, "the stream to go on after the upgrade", scree("status").stdout.splitlines()[0])


main(play)
