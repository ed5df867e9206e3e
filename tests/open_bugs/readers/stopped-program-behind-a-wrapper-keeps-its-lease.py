#!/usr/bin/env python3
"""crates/scree/README.md: "The program is stopped, by a signal or a debugger, while it has work. It lets the lease run out."

Trigger: the gateway's program runs behind a wrapper that only waits for it: `timeout 1d PROGRAM` (--pipe: `PROGRAM | cat`).
It gets SIGSTOP while idle, and then commands come. No line is in hand.
Expected: the standby carries them out within 20 s, as in 2c3666fd. --control: no wrapper."""

from rig import *


def main():
    site = Site(streams={}, settings=NAMED)
    open(f"{site.dir}/gw", "w").write(
        '#!/bin/sh\necho $$ > $1.pid\nwhile read m r; do echo "$r" >> $1.done; echo $m; done\n'
    )
    os.chmod(f"{site.dir}/gw", 0o755)
    words = ["--as", "scada", "--exclusive", "--marks", "--follow", "--exec"]
    program = (
        ["./gw", "a"]
        if CONTROL
        else ["sh", "-c", "./gw a | cat"]
        if "--pipe" in sys.argv
        else ["timeout", "1d", "./gw", "a"]
    )
    read(site, "a", *words, *program)
    send(site, ["first"])
    eventually(lambda: text(site, "a.done"))
    read(site, "b", *words, "./gw", "b")
    time.sleep(1.5)
    os.kill(int(text(site, "a.pid")), signal.SIGSTOP)
    time.sleep(0.5)
    send(site, ["second", "third", "fourth"])
    began = time.time()
    while "fourth" not in text(site, "b.done") and time.time() < began + 20:
        time.sleep(0.1)
    print(text(site, "a.log"), end="")
    done = [it.split()[-1] for it in text(site, "b.done").splitlines()]
    return (
        "fourth" not in done,
        f"expected the standby to take over; after {time.time() - began:.1f} s it has done {done}",
    )


run(main)
