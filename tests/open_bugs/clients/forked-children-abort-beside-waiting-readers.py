#!/usr/bin/env python3
"""Children forked beside open Python clients of a single endpoint die with SIGABRT, with grpcio 1.86.1.

Default: the parent has the manual's gateway (exclusive, heartbeats) on a thread. --two: it has two idle readers and an idle producer.
--bare: the child does nothing but exit. The control's parent has closed its clients.
"""

from rig import *

mesh = Mesh()
mesh.send(b"a\n")
SOURCE = """
import collections, os, signal, sys, threading, time, scree
to, at = sys.argv[1:3]
if "--two" in sys.argv:
    clients = [scree.Reader(at), scree.Reader(at), scree.Producer(to, "idle")]
else:
    clients = [scree.Reader(at, name="scada", exclusive=True, on_heartbeat=lambda _: None)]
def follow(reader):
    for message in reader:
        "--two" in sys.argv or reader.confirm("scada", message.position)
for reader in clients[:2]:
    threading.Thread(target=follow, args=[reader], daemon=True).start()
time.sleep(2.5)
if "--control" in sys.argv:
    [client.close() for client in clients]
codes = collections.Counter()
for _ in range(250):
    if not (pid := os.fork()):
        signal.alarm(10)
        if "--bare" not in sys.argv:
            with scree.Producer(to, scree.dated_name("child")) as producer:
                producer.send(b"x")
        os._exit(0)
    codes[os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])] += 1
    time.sleep(0.03)
print(dict(codes))
"""
if python("parent", SOURCE, mesh.to, mesh.at, *sys.argv[1:], prefix=["prlimit", "--core=0"]).wait(200):
    unclear(lines("parent.err")[-3:])
verdict(
    lines("parent.out") == ["{0: 250}"],
    "250 children that exit with 0",
    f"{lines('parent.out')} {[it[30:] for it in lines('parent.err') if 'Check' in it][:1]}",
)
