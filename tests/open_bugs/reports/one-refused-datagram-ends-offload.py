#!/usr/bin/env python3
"""D2 and M3: a fault "may cost time" while it lasts, and an endpoint needs the cores that operations.md gives.

Trigger: one fault. For 3 s the sender's machine has a blackhole route to one of its two relays, which makes `sendmsg` give
EINVAL. Control: an `unreachable` route for as long. It needs strace.
Expected: afterwards the sender again hands the kernel many datagrams at once, as it did before."""

import re

from rig import *

LINES = "".join(f"{i:06}" + "x" * 1000 + "\n" for i in range(60_000))


def main():
    sh("ip link set lo mtu 1500")
    json.dump(
        {"relays": 2, "links": [["sender", "r0"], ["sender", "r1"], ["r0", "receiver"], ["r1", "receiver"]]},
        open("t.json", "w"),
    )
    mesh = Mesh()
    shutil.rmtree("m")
    scree(
        "init", "--topology", "t.json", "--dir", "m", "--hosts", "127.0.0.1,127.0.0.1,127.0.0.2,127.0.0.3", check=True
    )
    for end in API:
        mesh.set(end, "endpoint.stream", keep_bytes=100_000_000)
    subprocess.Popen([BIN, "relay", "--config", "m/r1/config.toml"], stderr=open("r1.log", "w"))
    pid = mesh.up().procs["sender"].pid
    ticks = lambda: sum(map(int, open(f"/proc/{pid}/stat").read().rsplit(")")[1].split()[11:13]))

    def measure():
        before = ticks()
        for _ in range(3):
            scree("send", input=LINES, check=True)
        seconds = (ticks() - before) / 100
        trace = subprocess.Popen(
            ["strace", "-f", "-qq", "-e", "trace=sendmsg", "-s", "0", "-o", "trace", "-p", str(pid)]
        )
        time.sleep(1)
        scree("send", input=LINES[: len(LINES) // 20], check=True)
        trace.terminate(), trace.wait()
        sizes = [int(it) for it in re.findall(r"= (\d+)$", open("trace").read(), re.MULTILINE)]
        return seconds, len(sizes), max(sizes, default=0)

    before = measure()
    kind = "unreachable" if CONTROL else "blackhole"
    sh(f"ip route add {kind} 127.0.0.3 table local")
    scree("send", input=LINES, check=True)
    time.sleep(3)
    sh(f"ip route del {kind} 127.0.0.3 table local")
    time.sleep(25)
    mesh.healthy()
    after = measure()
    say = lambda it: f"{it[1]} calls for 3 MB, the largest of {it[2]} bytes, and {it[0]:.1f} s of CPU for 180 MB"
    print(mesh.log("sender")[-1200:])
    if before[2] < 3000 or not after[1]:
        return None, "cannot tell: expected QUIC with offload at first"
    return after[2] < 3000, f"expected as before: {say(before)}; got, 25 s after the route was mended: {say(after)}"


run(main)
