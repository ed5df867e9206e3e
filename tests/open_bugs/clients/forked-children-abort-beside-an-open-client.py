#!/usr/bin/env python3
"""With grpcio 1.82 or later, children that are forked beside an open client of a group still abort or hang.

The parent has one producer, sends a command, and forks a child that makes its own producer, as the manual allows. That
is done 150 times. A child that gets `scree.Error` counts as well served. --control closes the parent's producer first.
"""

from rig import *

mesh = Mesh(3)
parent = python(
    "parent",
    """
import os, signal, sys, time
import scree

def produce():
    producer = scree.Producer(sys.argv[2], scree.dated_name("desk"))
    producer.submit(b"open").position()
    return producer

producer = produce()
if sys.argv[1] == "True":
    producer.close()
    time.sleep(1)
for _ in range(150):
    if sys.argv[1] != "True":
        producer.submit(b"open").position()
    if not (child := os.fork()):
        signal.alarm(15)
        try:
            produce().close()
        except scree.Error:
            pass
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
""",
    CONTROL,
    mesh.to,
)
failed = lambda: [
    {"-6": "SIGABRT", "-11": "SIGSEGV", "-14": "hung"}.get(code, code) for code in lines("parent.out") if code != "0"
]
wait(lambda: parent.poll() is not None or len(failed()) >= 5, 150)
print(*{line[:150] for line in lines("parent.err") if "Check" in line}, sep="\n")
if not failed() and parent.poll() != 0:
    unclear(f"the parent did not finish: {parent.poll()}, after {len(lines('parent.out'))} children")
verdict(
    not failed(), "every child sends its command", f"of {len(lines('parent.out'))} children, these failed: {failed()}"
)
