#!/usr/bin/env python3
"""O4, W7: `provider_down` shows about 10 s after three quarters of a provider's relays are down, and such relays are called *down*.

Trigger: nothing is being sent. Eight relays at two providers each link the two sites, over links of 40 ms, and the four of one
provider go dark. With --control the stream carries 200 messages a second.

Expected: `scree status` warns of the provider within 60 s.
"""

import sys
import time

from wan import Mesh, isolate, layers, verdict

isolate(200)
labels = {
    f"r{number}": {"name": f"site-{number}", "provider": ["Acme", "Borealis"][number // 4]} for number in range(8)
}
mesh = Mesh(layers(8, 1), labels=labels, delay=40)
mesh.start()
if not mesh.healthy():
    verdict(None, "a working mesh", mesh.reasons())
if "--control" in sys.argv:
    mesh.load(200, 100)
time.sleep(15)

mesh.kill("r0", "r1", "r2", "r3")
began = time.time()
while "provider_down" not in mesh.reasons() and time.time() < began + 60:
    time.sleep(1)
wait, is_named = round(time.time() - began), "provider_down" in mesh.reasons()
print(mesh.text())
verdict(
    not is_named,
    "provider_down within 60 s",
    f"it came after {wait} s" if is_named else f"the findings {mesh.reasons()}",
)
