#!/usr/bin/env python3
"""recovery.md, "A site lost": "move the endpoint to a new machine", and the stream goes on (B3, B24).

Trigger: the lost site is a group of three, as in "First deployment". The steps replace one node, and give no --peer-address.
Expected: the stream goes on; or `member replace` refuses; or the steps say what a group does instead.
"""

from rig import *


def play():
    mesh = Mesh(members=1 if CONTROL else 3)
    mesh.start()
    mesh.must_be_well()
    mesh.save(["open 17"])
    for it in mesh.sites["sender"]:
        it.kill()
    new = Machine(mesh, "sender", 8, "sender")
    signed = scree("member", "--dir", "ca", "replace", "sender", "--key", new.new_key(), "--address", new.listen)
    if signed.returncode or not CONTROL and re.search(r"group|peer-address", manual("recovery.md", "A site lost")):
        verdict(False, "a word about groups", "one")
    new.take_charter()
    new.configure()
    new.start()
    mesh.sites["sender"] = [new]
    mesh.publish(mesh.admins("receiver"), "--wait", 10)
    time.sleep(3)
    status = mesh.status().said.splitlines()[0]
    say(status)
    for member in re.findall(r"sender\.\d", status) if "excuse" in status else []:
        say(scree("group", "excuse", member, "--at", new.admin).said)
    sent = mesh.send(["close 4"])
    verdict(
        sent.returncode != 0, "the stream to go on", f"send exits with {sent.returncode}; the status: {status[:130]}"
    )


main(play)
