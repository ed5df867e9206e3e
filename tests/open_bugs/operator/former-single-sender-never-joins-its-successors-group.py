#!/usr/bin/env python3
"""A machine that was the single sender takes the first seat of its successor's group. It runs alone for good, beside the group.

Promise: a member may return on an empty or old disk (G4, and "A member lost" in docs/recovery.md); accepted messages that the stream
went on without are set aside and reported (B5, F4); the status names the true cause (W2).
Trigger: the sender's site is lost with unsaved messages, and its successor grows to a group. The first machine returns as the member
`sender`, with a new key, its anchor, and a backup in its data folder.
Expected: it joins, warns `set_aside`, and `scree salvage --config` brings in the two messages.
With --empty its data folder is empty: it joins, but with status 0, and the salvage says that there is nothing.
With --control it has kept its own data folder.
"""

from rig import *


def play():
    m = Mesh()
    m.start()
    m.must_be_well()
    tarrow = m.sites["sender"][0]
    m.save(["first"])
    must("backup", "--config", tarrow.config, "backup")
    m.save(["second"])
    time.sleep(1.5)
    m.save(["third"])
    m.stop_relays()
    accept_unsaved(m, unsaved := ["accepted-1", "accepted-2"])
    tarrow.kill()
    m.start_relays()
    move_site(m, "sender", [Machine(m, "sender", 3, "sender")])
    m.must_be_well()
    m.grow("sender")
    m.save(["later"])

    if not CONTROL:
        sh(f"rm -rf {tarrow.data}/*" + ("" if "--empty" in sys.argv else f"; cp -a backup/data {tarrow.dir}/"))
    m.sites["sender"][0].stop()
    m.sites["sender"][0] = tarrow
    m.member("replace", "sender", "--key", tarrow.new_key(), "--address", tarrow.listen, "--peer-address", tarrow.peer)
    need((done := m.publish(m.admins("sender"), "--force", "--wait", 2)).returncode == 0, done.said)
    tarrow.take_charter()
    must("check", "--config", tarrow.config)
    tarrow.start()
    has_joined = bool(until(lambda: (tarrow.status() or {}).get("state") == "following", 20))
    time.sleep(3)
    status, own = (it.said.split("\n\n")[0] for it in (m.status(), scree("status", "--at", tarrow.admin)))
    done = scree("salvage", "--config", tarrow.config, "--at", m.admins("sender"), "--submit", "--patience", 5)
    lacked = [it for it in unsaved if it not in m.read().stdout.split()]
    verdict(
        not has_joined or bool(lacked),
        "it to join, and both messages after a salvage",
        f"joined: {has_joined}; lacking {lacked}; the status: {status!r}; its own: {own!r}; salvage, exit {done.returncode}: {done.said}",
    )


main(play)
