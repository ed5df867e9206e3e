#!/usr/bin/env python3
"""One moved member, one restarted and one dead, beside a dead relay: `scree group excuse` refuses, and says that two of three are no majority.

Promise: G8, W2. security.md says that only a group that is moved whole needs the newest charter.
With --control the relay stays up.
"""

from cuts import *


def play():
    m = Mesh(3, relays=2)
    m.start()
    m.must_be_well()
    m.save(["first"])
    CONTROL or m.relays["ca", 1].kill()
    moved, stays, dead = group = m.sites["receiver"]
    [it.kill() for it in group]
    sh(f"cp -a {moved.dir} c; rm -rf {moved.dir}; mv c {moved.dir}")
    moved.start(), stays.start()
    time.sleep(7)
    excuse = lambda: show(scree("group", "excuse", dead.node, "--at", f"{moved.admin},{stays.admin}"))
    excuse()
    if not (is_saved := until(lambda: saves(m), 12)):
        must("install", "--config", moved.config, "--charter", f"{moved.dir}/charter")
        moved.proc.send_signal(signal.SIGHUP)
        time.sleep(5), excuse()
        say("after `install --charter`:", until(lambda: saves(m), 12))
    verdict(not is_saved, "a saved message after the excuse", "that" if is_saved else "none")


main(play)
