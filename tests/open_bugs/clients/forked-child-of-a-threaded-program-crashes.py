#!/usr/bin/env python3
"""A program sets the size of its threads' stacks, and has three readers that wait. It forks 120 children. Each
sends through producers of its own. Some die in grpcio. With --control the size is left alone.
"""

from rig import *

PROGRAM = """
import os, signal, sys, threading, time, scree
to, at, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
threading.stack_size(0 if is_control else 1 << 20)
producer = scree.Producer(to, "parent")
producer.flush(producer.send(b"x"))
for _ in range(3):
    threading.Thread(target=list, args=[scree.Reader(at)], daemon=True).start()
time.sleep(0.5)
for i in range(120):
    if not (pid := os.fork()):
        signal.alarm(5)
        for turn in range(2):
            with scree.Producer(to, f"child-{i}-{turn}") as own:
                own.send(b"y")
            time.sleep(0.05)
        os._exit(0)
    print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]))
os._exit(0)
"""
mesh = Mesh()
python("program", PROGRAM, mesh.to, mesh.at, CONTROL).wait(150)
codes = lines("program.out")
if len(codes) < 120:
    unclear(lines("program.err")[-3:])
verdict(set(codes) == {"0"}, "every child exits with 0", {code: codes.count(code) for code in codes})
