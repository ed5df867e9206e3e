#!/usr/bin/env python3
"""Python producers and readers die with SIGABRT while their endpoint is down behind nginx.

Twelve programs, each with four idle clients, reach the endpoints through nginx with its default settings. The endpoints
are stopped for up to 90 s, and nginx answers each retry with its page of 502. Needs nginx.
--control has the same outage without the proxy.
"""

from rig import *

mesh = Mesh()
nginx({7500: 7400, 7501: 7401})
wait(lambda: mesh.run("read", "--at", "127.0.0.1:7501").returncode == 0, 10, "the proxy works")
to, at = (mesh.to, mesh.at) if CONTROL else ("127.0.0.1:7500", "127.0.0.1:7501")
PRODUCER = f'''
import scree, time
producers = [scree.Producer("{to}", scree.dated_name("desk")) for _ in range(4)]
print([producer.submit(b"open").position() for producer in producers])
time.sleep(1000)
'''
READER = f'''
import scree, threading
for reader in [scree.Reader("{at}") for _ in range(4)]:
    threading.Thread(target=lambda reader: [print(message.position) for message in reader], args=[reader]).start()
'''
programs = {
    f"{kind}{n}": python(f"{kind}{n}", source)
    for kind, source in (("producer", PRODUCER), ("reader", READER))
    for n in range(6)
}
wait(lambda: all(lines(f"{name}.out") for name in programs), 40, "all have begun")
mesh.stop("sender")
mesh.stop("receiver")
began = time.monotonic()
dead = lambda: {name: it.returncode for name, it in programs.items() if it.poll() is not None}
wait(lambda: len(dead()) >= 4, 90)
for name in dead():
    print(name, *[line for line in lines(f"{name}.err") if "Check failed" in line])
verdict(
    not dead(),
    "all 12 programs wait out the outage",
    f"after {time.monotonic() - began:.0f} s these had died: {dead()}",
)
