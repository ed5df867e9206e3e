#!/usr/bin/env python3
"""A member of the sender has missed 50 MB, and returns behind a line of 20 Mbit/s while the stream runs at 1.6 Mbit/s. It should
be current after about 22 s. But until the first answer the leader repeats its append of 1 MiB at each heartbeat, which fills the
connection's queue of 64 MiB. The appends that matter are then dropped, and it all begins again. So the line stays full, and the member
falls further behind. `--control` has it miss 10 MB."""

import socket
import threading
import time

from rig import *

BYTES_PER_S = 20 * 125_000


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
    mesh, carried, missed = Mesh(), [0], 10 if CONTROL else 50
    mesh.start()
    need(mesh.healthy() and mesh.send(5).returncode == 0, "the mesh did not start")
    node = next(node for node in mesh.ends["sender"] if node != mesh.leader("sender"))
    mesh.stop(node)
    need(mesh.send(1000 * missed, 1000).returncode == 0, "the load was not saved")
    mesh.pace(200, 1000)
    text = open(mesh.path(node, "config.toml")).read()
    open(mesh.path(node, "config.toml"), "w").write(
        text.replace("[endpoint]\n", '[endpoint]\ngroup_listen = "127.0.0.1:7600"\n')
    )
    threading.Thread(target=narrow_line, args=(mesh.port(node, "peer"), 7600, carried), daemon=True).start()
    mesh.start(node)
    began = time.time()

    def is_level():
        held = {it: (mesh.status(it) or {}).get("log_bytes") for it in mesh.ends["sender"]}
        return None not in held.values() and held[node] > max(missed * 1e6, max(held.values()) - 2e6)

    is_done = until(lambda: mesh.reasons(node) == [] and is_level(), 110)
    say(mesh.verdict("sender")[1])
    held = f"it holds {mesh.status(node)['log_bytes'] / 1e6:.0f} of {mesh.status(mesh.leader('sender'))['log_bytes'] / 1e6:.0f} MB"
    got = f"{'current' if is_done else 'not current'} after {time.time() - began:.0f} s; {held}, and the line carried {carried[0] / 1e6:.0f} MB"
    return not is_done, f"the member is current in about {missed * 1.1e6 / BYTES_PER_S:.0f} s", got


main(play)
