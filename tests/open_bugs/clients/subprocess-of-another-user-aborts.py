#!/usr/bin/env python3
"""A program with an open client runs commands under another group. Some abort in grpcio before they are started.

One core makes grpcio's threads start late, and a long search path gives them time.
With --control the group is left alone.
"""

from rig import *

PROGRAM = """
import os, subprocess, sys, scree
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
producer = scree.Producer(sys.argv[1], "parent")
options = {"env": {"PATH": "/no:" * 30_000 + "/bin"}, "group": None if sys.argv[2] == "True" else 1}
for _ in range(200):
    producer.flush(producer.send(b"x"))
    print(subprocess.call("true", **options))
"""
mesh = Mesh()
python("program", PROGRAM, mesh.to, CONTROL).wait(150)
codes = lines("program.out")
if len(codes) < 200:
    unclear(lines("program.err")[-3:])
print(*{line.partition("] ")[2] for line in lines("program.err")}, sep="\n")
verdict(set(codes) == {"0"}, "every command exits with 0", {code: codes.count(code) for code in codes})
