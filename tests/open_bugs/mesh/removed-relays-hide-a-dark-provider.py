#!/usr/bin/env python3
"""O4, W2: `provider_down` and `region_down` show about 10 s after three quarters of the relays are down.

Trigger: a provider had six relays, and two were taken out with `scree member remove`. Later all four that are left go dark.
With --control the provider has had only those four.

Expected: `scree status` warns of the provider within 45 s.
"""

import time

from rig import CONTROL, Mesh, isolate, scree, verdict

isolate(150)
SOUND, DARK, REMOVED = ["r0", "r1", "r2", "r3"], ["r4", "r5", "r6", "r7"], [] if CONTROL else ["r8", "r9"]
relays = SOUND + DARK + REMOVED
place = lambda relay: (
    {"provider": "Borealis", "region": "north"} if relay in SOUND else {"provider": "Acme", "region": "south"}
)
links = [(end, relay) for relay in relays for end in ("sender", "receiver")]
mesh = Mesh(len(relays), links, labels={relay: {"name": f"site-{relay}", **place(relay)} for relay in relays})
mesh.start(*relays, "receiver", "sender")
if mesh.time_to_save(30) is None:
    verdict(None, "a working mesh", "nothing saved")
mesh.load(200)
if REMOVED:
    for step in ["member", "--dir", "m", "remove", *REMOVED], ["publish", "m/membership"]:
        if (done := scree(*step)).returncode:
            verdict(None, "relays removed", done.stderr)
    mesh.stop(*REMOVED)
time.sleep(15)
print(scree("status").stdout)

mesh.stop(*DARK)
wait, status = mesh.time_to_finding("provider_down", 45), scree("status")
print(status.stdout)
verdict(
    wait is None,
    "provider_down within 45 s",
    f"it came after {wait} s" if wait else f"none, and `scree status` exits with {status.returncode}",
)
