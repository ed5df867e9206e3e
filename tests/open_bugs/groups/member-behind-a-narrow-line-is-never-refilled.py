#!/usr/bin/env python3
"""A member of the sender starts on an empty disk behind a line of 3 Mbit/s, as in the evacuation runbook, which moves members
to the other site one at a time. The log has 5 MB, which takes 14 s on that line. But each answer of 1 MiB takes over 2 s, is
thrown away as late, and is asked for again. So the member never gets any, and the line stays full. `--control` has 12 Mbit/s."""

import shutil
import socket
import threading
import time

from rig import *

BYTES_PER_S = (12 if CONTROL else 3) * 125_000


def narrow_line(port, inner_port, carried):
    listener, line = socket.create_server(("127.0.0.1", port)), {"free_at": 0, "lock": threading.Lock()}
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)

    def pump(source, sink, is_narrow):
        try:
            while data := source.recv(3000):
                if is_narrow:
                    with line["lock"]:
                        due = line["free_at"] = max(line["free_at"], time.time() - 0.02) + len(data) / BYTES_PER_S
                    carried[0] += len(data)
                    time.sleep(max(0, due - time.time()))
                sink.sendall(data)
        except OSError:
            pass
        for end in (source, sink):
            try:
                end.shutdown(socket.SHUT_RDWR)
            except OSError:
                pass

    while True:
        outer = listener.accept()[0]
        try:
            inner = socket.create_connection(("127.0.0.1", inner_port))
        except OSError:
            outer.close()
            continue
        for ends in ((outer, inner, True), (inner, outer, False)):
            ends[1].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=pump, args=ends, daemon=True).start()


def play():
    sh("ip link set lo mtu 1500")
    mesh, carried = Mesh(), [0]
    mesh.start()
    need(mesh.healthy() and mesh.send(5000, 1000).returncode == 0, "the mesh did not start")
    time.sleep(2)
    # A running leader still has so short a log in memory. Any real one is longer than that.
    mesh.stop(*mesh.ends["sender"])
    mesh.start(*mesh.ends["sender"])
    need(mesh.healthy(), "the mesh did not restart")
    node = next(node for node in mesh.ends["sender"] if node != mesh.leader("sender"))
    mesh.stop(node)
    shutil.rmtree(mesh.path(node, "data"))
    text = open(mesh.path(node, "config.toml")).read()
    open(mesh.path(node, "config.toml"), "w").write(
        text.replace("[endpoint]\n", '[endpoint]\ngroup_listen = "127.0.0.1:7600"\n')
    )
    threading.Thread(target=narrow_line, args=(mesh.port(node, "peer"), 7600, carried), daemon=True).start()
    mesh.start(node)
    began = time.time()
    need(until(lambda: "member_refilling" in mesh.reasons(node), 10, 0.02), "the member did not begin to refill")
    is_done = until(lambda: mesh.reasons(node) == [] and mesh.status(node)["log_bytes"] > 5_000_000, 90)
    say(mesh.verdict("sender")[1])
    got = f"{mesh.status(node)['refilled_bytes'] / 1e6:.1f} MB stored after {time.time() - began:.0f} s, while the line carried {carried[0] / 1e6:.1f} MB"
    return not is_done, f"5 MB refilled in about {5.2e6 / BYTES_PER_S:.0f} s", got


main(play)
