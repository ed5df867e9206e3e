#!/usr/bin/env python3
"""evacuation.md, "Leave", works as written (B10, B24). So does recovery.md's "A member lost", which has the same step.

Trigger: root runs step 2, `scree keygen /etc/scree/sender/node.key`, in a folder that the unit's user owns. No step has a chown or a check.
Step 3 stops the old sender, and step 4 starts the new one as that user. Expected: it starts, as it does after `scree rekey` by root.
"""

from rig import *

USER = ["setpriv", "--reuid", "995", "--regid", "995", "--clear-groups"]


def play():
    mesh = Mesh()
    mesh.start()
    mesh.must_be_well()
    mesh.save(["open 17"])
    tarrow, spare = mesh.sites["sender"][0], Machine(mesh, "sender", 1, "sender")
    spare.configure()
    spare.program = shutil.copy(SCREE, os.path.abspath("scree"))
    sh(f"cp ca/root.pub {spare.dir}; mkdir {spare.data}; chown -R 995:995 {spare.dir}")
    tarrow.replace(1)
    spare.take_charter()
    if CONTROL or "chown" in manual("evacuation.md", "Leave") or "runuser" in manual("evacuation.md", "Leave"):
        sh(f"chown -R 995:995 {spare.dir}")
    must("drain", "--at", tarrow.admin)
    tarrow.stop()
    spare.start(USER)
    mesh.sites["sender"] = [spare]
    published = mesh.publish(mesh.admins("receiver"), "--wait", 10)
    sent = mesh.send(["close 4"])
    verdict(
        sent.returncode != 0,
        "the stream to go on at the spare",
        f"publish exits with {published.returncode} and send with {sent.returncode}; "
        f"the spare says: {spare.log().splitlines()[-1][-120:]}",
    )


main(play)
