#!/usr/bin/env python3
"""A stream that began under 96a3072 is upgraded. Its receiver loses several files, which the sender has pruned. The operator puts back
one from the backup of another stream of that version, which touches neither edge of the gap. Its messages are served as this stream's.
With --control the present program has written the other stream."""

from rig import *


def written(label, program):
    m = Mesh(program=program, dir=label)
    m.set("sender", segment_bytes=20000, keep_bytes=20000)
    m.set("receiver", segment_bytes=20000)
    m.start()
    need(until(lambda: m.status("sender")), "no sender")
    for first in range(1, 301, 10):
        m.save([f"{label} {at} " + "x" * 1000 for at in range(first, first + 10)], program=program)
    need(until(lambda: m.status("sender")["pruned_through"] >= 240), "the sender did not prune")
    m.stop(*m.nodes())
    return m, sorted(glob.glob(m.path("receiver", "data/*.log")))


def first_of(file):
    return int(os.path.basename(file).split("-")[0])


def play():
    _, others = written("other", SCREE if CONTROL else old("96a3072"))
    m, files = written("own", old("96a3072"))
    m.start(program=SCREE)
    need(m.healthy(), "no upgrade")
    m.stop("receiver")
    for file in files:
        if 40 < first_of(file) < 200:
            os.remove(file)
    other = next(file for file in others if first_of(file) > 100)
    shutil.copy(other, m.path("receiver", "data"))
    m.start("receiver", program=SCREE)
    need(until(lambda: "own 1 " in m.read("--from", 1, timeout=5).stdout), "the first files are not served")
    foreign = until(lambda: m.read("--from", first_of(other), timeout=5).stdout.count("other "), 10)
    verdict(foreign, "no message of another stream", f"{foreign} of them")


main(play)
