#!/usr/bin/env python3
"""Promise 4 (M1): delivery goes on while a path of honest relays exists. O6, and the known issues: a start waits 20 s at most for a
neighbour that says it has more of the membership log.

Trigger: the sender is restarted. Its path over r0 is honest. Its six other neighbours are corrupt, and claim a longer log one after
the other, 17 s apart. They need no key for that. With --control they all claim it from the start.

Expected: a message is saved within 35 s of the restart. The wait is in fact 20 s for each corrupt neighbour.
"""

import socket
import struct
import threading
import time

from rig import CONTROL, Mesh, isolate, scree, verdict

isolate(220)
LIARS, GAP, MAGIC = 6, 17, b"\0fleet\0\x01"
ASK, HAS, CALL_BACK = 0, 1, 5
mesh = Mesh(1 + LIARS, [(end, f"r{number}") for number in range(1 + LIARS) for end in ("sender", "receiver")])
lying = set()


def framed(body):
    return struct.pack("<I", len(body)) + body


def answer(call, number):
    """Says how far its log goes, and nothing else."""
    with call, call.makefile("rb") as said:
        try:
            if said.read(len(MAGIC)) != MAGIC:
                return
            while len(prefix := said.read(4)) == 4:
                if said.read(struct.unpack("<I", prefix)[0])[:1] == bytes([ASK]):
                    log = (10**6, 10**6, 1) if number in lying else (0, 0, 0)
                    # The roll call that it names is the newest there can be, so that it is offered none.
                    call.sendall(framed(struct.pack("<BQQIQ", HAS, *log, 2**63) + bytes(4 + 4) + b"\x01"))
        except OSError:
            pass


def serve(number):
    listener = socket.create_server(("127.0.0.1", mesh.port(f"r{number}")))
    while True:
        threading.Thread(target=answer, args=(listener.accept()[0], number), daemon=True).start()


def take_turns():
    for number in range(2, 1 + LIARS):
        time.sleep(GAP)
        lying.add(number)
        with socket.create_connection(("127.0.0.1", mesh.port("sender"))) as call:
            call.sendall(MAGIC + framed(struct.pack("<BI", CALL_BACK, 2 + number)))
            call.recv(100)


for number in range(1, 1 + LIARS):
    threading.Thread(target=serve, args=(number,), daemon=True).start()
mesh.start("r0", "receiver", "sender")
first = mesh.time_to_save(30)
if first is None:
    verdict(None, "a working mesh", "nothing saved before the restart")
print(f"before the restart a message was saved after {first} s")

mesh.stop("sender")
lying.update(range(1, 1 + LIARS) if CONTROL else [1])
mesh.start("sender")
if not CONTROL:
    threading.Thread(target=take_turns, daemon=True).start()
    threading.Timer(60, lambda: print("after 60 s:", scree("status").stdout.split("\nrelays")[0])).start()
wait = mesh.time_to_save(170)
verdict(
    wait is None or wait > 35,
    "a message is saved within 35 s of the restart",
    f"saved after {wait} s" if wait else "not saved in 170 s",
)
