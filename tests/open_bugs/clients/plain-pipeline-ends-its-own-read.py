#!/usr/bin/env python3
"""A plain pipeline ends by itself if it follows an exclusive one that died with its last mark unconfirmed.

It opens by confirming that mark, which races with its own read, so it is tried under several names.
--control confirms the mark before the exclusive reader dies.
"""

from rig import *

NAMES = [f"scada{n}" for n in range(8)]
mesh = Mesh(receiver={"readers": NAMES})
mesh.send(b"1\n2\n")
for name in NAMES:
    holder = spawn(name, SCREE, "read", "--as", name, "--exclusive", "--marks", "--follow")
    mark = wait(lambda name=name: lines(f"{name}.out")[1:], 15, "the holder has read")[0].split()[0]
    if CONTROL:
        mesh.run("confirm", "--as", name, mark)
    holder.kill()
time.sleep(2)
pipelines = {}
for name in NAMES:
    read = f"{SCREE} read --as {name} --marks --follow --after {mark} | while read mark rest; do echo $mark; done"
    pipelines[name] = spawn(f"plain-{name}", "bash", "-c", f"(echo {mark}; {read}) | {SCREE} confirm --as {name}")
ended = lambda: {name: it.returncode for name, it in pipelines.items() if it.poll() is not None}
wait(ended, 7)
for name in ended():
    print(name, *lines(f"plain-{name}.err"))
verdict(not ended(), "each pipeline lasts", f"these had ended: {ended()}")
