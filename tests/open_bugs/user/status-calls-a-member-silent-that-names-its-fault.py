#!/usr/bin/env python3
"""The status names the true cause of a fault (W2), and "For a group, give `--at` all members' addresses".

Trigger: root makes a backup, and restores it at one member by recovery.md's "A disk lost", which has no chown. With a further stream, the member
runs on and answers at its admin address that it may not open its files. Expected: `scree status` with all three addresses passes that on.
"""

from rig import *

USER = ["setpriv", "--reuid", "995", "--regid", "995", "--clear-groups"]


def play():
    mesh = Mesh(members=3, streams={"results": "receiver"})
    it = mesh.sites["receiver"][1]
    it.program = shutil.copy(SCREE, os.path.abspath("scree"))
    sh(f"chown -R 995:995 {it.dir}")
    mesh.start_relays()
    for each in mesh.machines():
        each.start(USER if each is it else ())
    mesh.must_be_well()
    mesh.save(["open 17"])
    must("backup", "--config", it.config, "monday")
    it.stop()
    sh(f"rm -r {it.data}; install -d -o 995 -m 700 {it.data}; cp -r monday/data/* {it.data}/")
    if CONTROL:
        sh(f"chown -R 995 {it.data}")
    it.start(USER)
    time.sleep(20)
    need(it.proc.poll() is None, "the member has exited")
    own, whole = scree("status", "--at", it.admin), mesh.status("receiver")
    say("alone:", own.said.splitlines()[0][:300])
    verdict(
        whole.returncode != 0 and not re.search("ermission|cannot open|stream_not_open", whole.said),
        "the member's own finding, or a healthy group",
        f"exit {whole.returncode}: {whole.said.splitlines()[0]}",
    )


main(play)
