#!/usr/bin/env python3
"""O6, and the mesh's README: at a start an endpoint waits "two round trips, or 3 s if one does not answer".

Trigger: the sender is linked to all 600 relays, 400 of which drop all packets. With --control only 200 do.

Expected: a message is saved within 9 s of a restart of the sender.
"""

import subprocess

from rig import CONTROL, Mesh, isolate, verdict

isolate(180)
RELAYS, DARK = 600, 200 if CONTROL else 400
mesh = Mesh(RELAYS, [(end, f"r{number}") for number in range(RELAYS) for end in ("sender", "receiver")])
ports = ",".join(str(mesh.port(f"r{number}")) for number in range(1, 1 + DARK))
rule = f"table inet dark {{ chain in {{ type filter hook input priority 0; th dport {{ {ports} }} drop; }}; }}\n"
subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
mesh.start("r0", "receiver", "sender")
if mesh.time_to_save(60) is None:
    verdict(None, "a working mesh", "nothing saved")
mesh.stop("sender")
mesh.start("sender")
wait = mesh.time_to_save(60)
verdict(
    wait is None or wait > 9,
    "a message is saved within 9 s of the restart",
    f"saved after {wait} s" if wait else "not saved in 60 s",
)
