#!/usr/bin/env python3
"""A stream that began under 96a3072 is upgraded. Its receiver loses three files, which the sender has pruned. The operator puts back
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


def play():
    _, others = written("other", SCREE if CONTROL else old("96a3072"))
    m, files = written("own", old("96a3072"))
    m.start(program=SCREE)
    need(m.healthy(), "no upgrade")
    m.stop("receiver")
    for file in files[3:6]:
        os.remove(file)
    shutil.copy(others[4], m.path("receiver", "data"))
    m.start("receiver", program=SCREE)
    need(until(lambda: "own 1 " in m.read("--from", 1, timeout=5).stdout), "the first files are not served")
    first = int(os.path.basename(others[4]).split("-")[0])
    foreign = m.read("--from", first, timeout=20).stdout.count("other ")
    verdict(foreign, "no message of another stream", f"{foreign} of them")


main(play)
