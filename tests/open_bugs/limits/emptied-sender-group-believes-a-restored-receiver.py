#!/usr/bin/env python3
"""K2, with groups. In one outage the sender group loses all its disks, and the receiver group's folders are restored. Single
ends stop for this, since the sender knows that it has forgotten, and the receiver has not kept running. Groups go on without a
word: a Kafka group is told its old offset, and a saved position goes to another message.
With --control the sender keeps its disks. With --single the ends are single machines."""

from rig import *


def play():
    m = Mesh(members=1 if "--single" in sys.argv else 3)
    m.with_kafka()
    m.start()
    need(m.healthy(), "no healthy mesh")
    m.save(range(10))
    nodes = m.ends["sender"] + m.ends["receiver"]
    port = lambda: int(m.setting(need(until(lambda: m.leader("receiver")), "no leader"), "api").split(":")[1]) + 8
    need(commit("scada", 3, port()), "no commit")
    time.sleep(1)
    sh("cp -a mesh backup")
    need(commit("scada", 10, port()), "no commit")
    m.save(["open 17"])
    time.sleep(1)
    m.save(["open 18"])
    m.kill(*nodes)
    for node in m.ends["receiver"]:
        sh(f"rm -r mesh/{node}/data; cp -a backup/{node}/data mesh/{node}")
    for node in [] if CONTROL else m.ends["sender"]:
        sh(f"rm -r mesh/{node}/data")
    m.start(*nodes)
    is_stopped = lambda: "stopped" in str(m.all_reasons())
    until(lambda: is_stopped() or m.healthy(0))
    expected = "a stop, or else 'open 17' at position 11 and the offset 10 or a refusal"
    if is_stopped():
        need(not CONTROL, "a stop")
        verdict(False, expected, "a stop")
    offset, error = need(committed("scada", port(), 30), "no answer")
    m.save(["close 4"])
    eleventh = m.read().stdout.splitlines()[10]
    verdict(
        eleventh != "open 17" or (error == 0 and offset != 10),
        expected,
        f"status exit {scree('status', '--at', m.admin('sender')).returncode}, {eleventh!r} at position 11, offset {offset}, error {error}",
    )


main(play)
