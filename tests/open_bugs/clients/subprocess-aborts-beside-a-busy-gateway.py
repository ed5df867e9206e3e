#!/usr/bin/env python3
"""A program whose readers confirm all the time runs commands with `group=`. Some abort in grpcio before they have started.

With --control the readers are idle.
"""

from rig import *

PROGRAM = """
import os, subprocess, sys, threading, time, scree
def confirm(reader):
    next(reader)
    while sys.argv[2] != "True":
        reader.confirm("scada", 1)
for reader in (readers := [scree.Reader(sys.argv[1]) for _ in range(4)]):
    threading.Thread(target=confirm, args=[reader], daemon=True).start()
for _ in range(400):
    time.sleep(0.02)
    print(subprocess.call("true", env={"PATH": "/no:" * 10_000 + "/bin"}, group=0, close_fds=False))
os._exit(0)
"""
mesh = Mesh(3)
mesh.send(b"open\n")
python("program", PROGRAM, mesh.at, CONTROL).wait(150)
codes = lines("program.out")
if len(codes) < 400:
    unclear(lines("program.err")[-3:])
verdict(set(codes) == {"0"}, "every command exits with 0", {code: codes.count(code) for code in codes})
