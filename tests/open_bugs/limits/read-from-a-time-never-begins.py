#!/usr/bin/env python3
"""Promise N3: a reader can begin at a time.

Trigger: the search takes over 15 s. Here it has to read 520 MB of the largest messages, from a disk that gives about 25 MB/s.
A week of 1 KB messages at the full rate has it read 12 GB or more.
Expected: the read prints the right message within four times what it takes to read the whole log. With --control the disk is fast.
It needs `cc`, to slow the disk.
"""

import datetime

from rig import *


def play():
    m = Mesh()
    m.slow_disks(["receiver"])
    m.up()
    assert m.send("main", 8000 * ["x" * 65000]).returncode == 0
    time.sleep(1.1)
    since = datetime.datetime.now(datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
    assert m.send("main", ["open 17"] + 1000 * ["later"]).returncode == 0
    if not CONTROL:
        m.slow_disks(["receiver"], read_us=READ_US)
    began = time.time()
    subprocess.run([SCREE, "read", "--at", m.api("receiver")], stdout=subprocess.DEVNULL, check=True, timeout=45)
    whole = time.time() - began
    say(f"reading the whole log takes {whole:.1f} s")
    began, limit = time.time(), max(20, 4 * whole)
    read = m.read("main", "--from", since, timeout=limit)
    say("it said:", read.stderr.strip()[-300:])
    first = read.stdout.partition("\n")[0][:20]
    print(f"expected 'open 17' within {limit:.0f} s; got {first!r} after {time.time() - began:.0f} s")
    return 1 if first != "open 17" else 0 if CONTROL or whole > 16 else 2


READ_US = 7000
main(play, size="2g")
