#!/usr/bin/env python3
"""Under 96a3072 both ends are rolled back, and the stream goes on until the sender has pruned that place. After an upgrade the receiver
is given its abandoned folder, and an overrule before any stop has been shown. The stream goes on, and serves the abandoned messages.
With --control there is no overrule."""

from rig import *


def play():
    m = Mesh(program=old("96a3072"))
    m.set("sender", segment_bytes=20000, keep_bytes=20000)
    data = m.path("receiver", "data")

    def write(label, count):
        m.start()
        need(until(lambda: m.status("sender")), "no sender")
        for first in range(0, count, 10):
            m.save([f"{label} {first + at} " + "x" * 1000 for at in range(10)], program=m.program)

    write("both", 10)
    m.stop(*m.nodes())
    shutil.copytree(m.dir, "backup")
    write("dead", 10)
    m.stop(*m.nodes())
    shutil.move(data, "abandoned")
    shutil.rmtree(m.dir)
    shutil.move("backup", m.dir)
    write("true", 300)
    need(until(lambda: m.status("sender")["pruned_through"] >= 240), "the sender did not prune")
    m.stop(*m.nodes())
    m.start(program=SCREE)
    need(m.healthy(), "no upgrade")

    m.stop("receiver")
    shutil.rmtree(data)
    shutil.move("abandoned", data)
    if not CONTROL:
        must("reinstate", "--overrule", "--config", m.config("receiver"))
    m.start("receiver", program=SCREE)
    has_gone_on = m.send(["new"], "--patience", 15).returncode == 0
    dead = m.read("--from", 1, timeout=10).stdout.count("dead ")
    verdict(has_gone_on and dead, "a stop", f"{dead} abandoned messages, and the findings {m.all_reasons()}")


main(play)
