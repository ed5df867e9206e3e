#!/usr/bin/env python3
"""crates/scree/README.md: what has left the program's group is killed only if it "exits with a line in hand".

Trigger: a command has started a service with `setsid`, and is confirmed. The read, which has no lease, gets SIGTERM while further commands wait. Its program
finishes the one in hand, prints the mark, reads no further line, and exits with 0.
Expected: the service runs on, as in 2c3666fd. --control: no further command waits."""

from rig import *

PROGRAM = """
import os, signal, subprocess, time
stops = []
signal.signal(signal.SIGTERM, lambda *_: stops.append(1))
for line in open(0, "rb", buffering=0):
    if b"service" in line:
        nothing = subprocess.DEVNULL
        open("pid", "w").write(str(subprocess.Popen(["sleep", "100"], start_new_session=True, stdin=nothing, stdout=nothing).pid))
    else:
        open("busy", "w").write("1")
        time.sleep(1)
    os.write(1, line.split()[0] + b"\\n")
    if stops:
        break
"""


def main():
    site = Site(streams={}, settings=NAMED)
    send(site, ["start the service"] + ["work"] * (1 if CONTROL else 5))
    lease = ["--exclusive"] if "--exclusive" in sys.argv else []
    reading = read(site, "g", "--as", "scada", *lease, "--marks", "--follow", "--exec", sys.executable, "-c", PROGRAM)
    eventually(lambda: text(site, "busy"))
    time.sleep(0.3)
    reading.terminate(), reading.wait(), time.sleep(1)
    print(text(site, "g.log"), end="")
    pid = int(text(site, "pid"))
    state = open(f"/proc/{pid}/stat").read().split()[2] if os.path.exists(f"/proc/{pid}") else "gone"
    return state != "S", f"expected the service to run on; got one that is {'running' if state == 'S' else 'dead'}"


run(main)
