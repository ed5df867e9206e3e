#!/usr/bin/env python3
""" "Saved messages lost", last paragraph. The stop names positions 61 to 80. The steps move out whole files, and so also the only
copy of the intact saved messages before the damage. The overrule then accepts that greater loss without stopping again.
With --control the files are so small that the damage is at the start of one."""

from rig import *


def play():
    m = Mesh()
    data = m.path("receiver", "data")
    if CONTROL:
        m.set("receiver", segment_bytes=2000)
    m.start()
    need(m.healthy(), "no healthy mesh")
    for first in range(1, 81, 10):
        need(m.send([f"m{p} " + "x" * 300 for p in range(first, first + 10)]).returncode == 0, "not saved")
        if first == 31:
            time.sleep(1.5)
            sh("cp -a mesh/sender/data backup")
    m.kill(*m.ends)
    sh("rm -r mesh/sender/data; cp -a backup mesh/sender/data")
    for name in os.listdir(data):
        content = open(f"{data}/{name}", "rb").read()
        if b"m65 x" in content:
            open(f"{data}/{name}", "wb").write(content.replace(b"m65 x", b"m65 y"))
    m.start(*m.ends)
    need(until(lambda: "stopped" in m.reasons("receiver"), 15), f"no stop: {m.all_reasons()}")
    words = m.status("receiver")["findings"][0]["words"]
    print(words)
    damaged = int(need(re.search(r"but (\d+) is damaged", words), words)[1])

    m.stop("receiver")
    os.mkdir("aside")
    for name in os.listdir(data):
        if name.endswith((".open", ".unread")) or name.endswith(".log") and int(name.split("-")[1]) >= damaged:
            shutil.move(f"{data}/{name}", "aside")
    must("reinstate", "--overrule", "--config", m.config("receiver"))
    m.start("receiver")
    need(until(lambda: "stopped" in m.reasons("receiver") or m.healthy(0, but=["data_lost"])), m.all_reasons())
    time.sleep(3)
    status = m.status("sender")
    verdict(
        status["state"] == "running" and status["lost"] != [],
        f"positions 1 to {damaged - 1} to be kept, or another stop",
        f"state {status['state']}, lost {status['lost']}, rolled back {status['rolled_back']}",
    )


main(play)
