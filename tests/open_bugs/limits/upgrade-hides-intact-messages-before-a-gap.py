#!/usr/bin/env python3
"""K5. Under 96a3072 the sender has pruned, and the receiver loses one log file (with --sector, the first 512 bytes of one).
That release still serves all before the gap. After the upgrade those intact, saved messages cannot be read.
It passes if they are served, even after an overrule, or if the new release refuses the folder and the old one still serves them.
With --control nothing is damaged."""

from rig import *


def play():
    was = old("96a3072")
    m = Mesh(program=was)
    m.set("sender", segment_bytes=20000, keep_bytes=20000)
    m.set("receiver", segment_bytes=20000)
    m.start()
    time.sleep(2)
    for first in range(1, 301, 10):
        m.save([f"{p} " + "x" * 1000 for p in range(first, first + 10)], program=was)
    need(until(lambda: m.status("sender")["pruned_through"] >= 240), "the sender did not prune")
    time.sleep(1)
    m.stop("sender", "receiver")
    files = sorted(glob.glob("mesh/receiver/data/*.log"))
    victim = files[len(files) // 2]
    if not CONTROL:
        if "--sector" in sys.argv:
            with open(victim, "r+b") as file:
                file.write(bytes(512))
        else:
            os.remove(victim)

    def readable(program):
        until(lambda: m.get("receiver", "/readyz") is not None, 10)
        time.sleep(3)
        done = m.read(program=program, timeout=25)
        return len(done.stdout.splitlines()), done.stderr.strip()[-160:]

    m.start("sender", "receiver")
    before, said = readable(was)
    print(f"96a3072 serves 1 to {before}. {said}")
    need(before >= 100, said)
    m.stop(*m.nodes())
    checks = [scree("check", "--config", m.config(node)).returncode for node in m.nodes()]
    m.start(program=SCREE)
    after, said = readable(SCREE)
    if "stopped" in m.reasons("receiver"):
        m.stop("receiver")
        scree("reinstate", "--overrule", "--config", m.config("receiver"))
        m.start("receiver", program=SCREE)
        after, said = readable(SCREE)
    elif any(p.poll() is not None for p in m.procs.values()):
        m.stop(*m.nodes())
        m.start()
        after, said = readable(was)
        said = f"The upgrade was refused. {said}"
    verdict(
        after < before,
        f"the {before} messages that were readable before the upgrade",
        f"{after}, with `scree check` exits {checks}. {said}",
    )


main(play)
