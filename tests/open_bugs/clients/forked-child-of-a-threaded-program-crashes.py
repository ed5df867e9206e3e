#!/usr/bin/env python3
"""A program has a producer, a reader and 30 idle threads. It forks 60 children. Each runs two short threads, and then sends
through producers of its own. Some die of SIGSEGV. With --control the parent has no client open.
"""

from rig import *

PROGRAM = """
import os, signal, sys, threading, time, scree
to, at, is_control = sys.argv[1], sys.argv[2], sys.argv[3] == "True"
if not is_control:
    producer, reader = scree.Producer(to, "parent"), scree.Reader(at)
    producer.send(b"x"); producer.flush(); next(iter(reader))
for _ in range(30):
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
time.sleep(0.5)
for i in range(60):
    if not (pid := os.fork()):
        signal.alarm(5)
        for _ in range(2):
            worker = threading.Thread(target=int); worker.start(); worker.join(); time.sleep(0.01)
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
if len(codes) < 60:
    unclear(lines("program.err")[-3:])
verdict(set(codes) == {"0"}, "every child exits with 0", {code: codes.count(code) for code in codes})
