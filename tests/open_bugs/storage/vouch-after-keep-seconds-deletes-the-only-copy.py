#!/usr/bin/env python3
"""Unproven files are the only copy, and the operator vouches for them after `keep_seconds`.

No reader could read them until then, so they must be served (F8, S13). HOLDER is the end that has them.
With --control the vouch comes at once.
"""

import glob
import os
import time

from rig import CONTROL, ENDS, Mesh, main, other, say, sh, until

KEEP, HOLDER = 40, os.environ.get("HOLDER", "receiver")


def play():
    mesh = Mesh()
    mesh.tune(ENDS, "main", segment_bytes=1 << 16, keep_seconds=KEEP)
    mesh.up()
    began = time.time()
    for run in range(30):
        assert mesh.send("main", ["x" * 1000] * 70).returncode == 0
        if run in (6, 17):
            time.sleep(1.5), mesh.stop(*ENDS), mesh.start(*ENDS)
            assert until(mesh.is_healthy)
    time.sleep(2)
    mesh.kill(*ENDS)
    mesh.wipe(mesh.data(other(HOLDER)))
    for path in glob.glob(mesh.data(HOLDER) + "/*.log"):  # Two gaps, as of a torn backup.
        first, last = map(int, os.path.basename(path).split("-")[:2])
        if first <= 570 and last >= 450 or first <= 1300 and last >= 1180:
            os.remove(path)
    sh(f"cd {mesh.data(HOLDER)} && rm -f ties.proven.* *.milestone.*")
    mesh.start(*ENDS)
    (span,) = until(lambda: mesh.status(HOLDER).get("unproven"), 20)
    first, last = span["first"], span["last"]
    say("a read:", mesh.read("main", "--from", first, timeout=5).stderr.strip()[:200])
    if not CONTROL:
        time.sleep(began + KEEP + 25 - time.time())
    files = lambda: [
        it for it in glob.glob(mesh.data(HOLDER) + "/*.log") if first <= int(os.path.basename(it).split("-")[0]) <= last
    ]
    say(len(files()), "files have them;", mesh.findings(HOLDER))
    vouch = mesh.show("vouch", first, last, "--at", mesh.admin(HOLDER))
    time.sleep(3)
    read = mesh.read("main", "--from", first, timeout=8)
    got = min(len(read.stdout.splitlines()), last + 1 - first)
    print(
        f"expected positions {first} to {last} served; got {got}, and {len(files())} files are left. {read.stderr.strip()[:200]}"
    )
    return 2 if vouch.returncode else 0 if got > last - first else 1 if not files() else 2


main(play)
