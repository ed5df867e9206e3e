#!/usr/bin/env python3
"""tunnels.md: if the programs write faster than the line, "the writers are pushed back, and that time does not count".

Trigger: no fault. On a line of 80 kbit/s, four connections each carry a file for 40 s, with the default `--max-delay`.
With `--kbit 125` it shows only now and then.
Control: the same on a line of 20 Mbit/s.
Expected: no reset."""

from rig import *

BLOCK, BOTH = os.urandom(1 << 16), "--both-ways" in sys.argv


def play():
    narrow(20000 if CONTROL else option("--kbit", 80), both=True)
    m, ends, read = start_mesh(), [], [0]

    def pump(link):
        try:
            while True:
                link.sendall(BLOCK)
        except OSError:
            ends.append(time.time())

    def sink(link):
        try:
            while more := link.recv(1 << 16):
                read[0] += len(more)
        except OSError:
            pass
        ends.append(time.time())

    serve(lambda link: (BOTH and spawn(pump, link), sink(link)))
    tunnels(m, "--max-delay", option("--delay", 5.0))
    began = time.time()
    for _ in range(option("--count", 4)):
        spawn(pump, link := dial(timeout=None))
        spawn(sink, link)
    until(lambda: ends, option("--secs", 40))
    time.sleep(0.5)
    verdict(
        bool(ends),
        "no reset",
        f"{'a reset' if ends else 'none'} after {time.time() - began:.0f} s and {read[0] // 1000} KB. {reasons()}",
    )


main(play)
