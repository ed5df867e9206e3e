#!/usr/bin/env python3
"""Promise 4 (M1, M13): the fallback modes are confined, and delivery pauses for 144 s more, only in a mesh of over 1,024 relays.

Trigger: a mesh has 600 relays, and 430 more have been taken out with `scree member remove`, as after years of changing leases.
All but one path of five relays are dark, and only the fallback modes may find it (`fast_router = false` stands for an attack that
defeats the router). With --control the mesh has the same 600 relays and links, and none was ever removed.

Expected: a message is saved within 60 s.
"""

import itertools

from rig import CONTROL, Mesh, isolate, scree, verdict

isolate(230)
RELAYS, REMOVED = 600, 0 if CONTROL else 430
PATH = ["sender", "r0", "r1", "r2", "r3", "r4", "receiver"]
links = [*itertools.pairwise(PATH), ("r4", "r37")]
links += [("sender" if number < 21 else "receiver", f"r{number}") for number in range(5, 37)]
for number in range(37, RELAYS + REMOVED):
    links += [(f"r{5 + number % 16}", f"r{number}"), (f"r{number}", f"r{21 + number // 16 % 16}")]
mesh = Mesh(RELAYS + REMOVED, links)
if (
    REMOVED
    and (removal := scree("member", "--dir", "m", "remove", *(f"r{RELAYS + it}" for it in range(REMOVED)))).returncode
):
    verdict(None, "relays removed", removal.stderr)
for end in "sender", "receiver":
    mesh.edit(end, "fast_router = true", "fast_router = false")
mesh.start(*PATH[::-1])
wait = mesh.time_to_save(200)
print(scree("check", "--config", mesh.config("sender")).stdout[-400:])
verdict(
    wait is None or wait > 60,
    "a message is saved within 60 s",
    f"saved after {wait} s" if wait else "not saved in 200 s",
)
