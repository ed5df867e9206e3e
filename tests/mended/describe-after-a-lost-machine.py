#!/usr/bin/env python3
"""The receiver's machine is lost while its last receipts are under way, and is replaced as recovery.md says.

C12 and D7: "Nothing beyond end_position had been saved or read when the call began."
With --control the receipts arrive before the machine is lost.
"""

import subprocess
import time

import grpc
from scree import scree_pb2 as pb

from rig import CONTROL, SCREE, Mesh, main, say, sh, until


def play():
    mesh = Mesh().up()
    follower = subprocess.Popen(
        [SCREE, "read", "--follow"], stdout=open(f"{mesh.dir}/seen", "w"), stderr=subprocess.DEVNULL
    )
    seen = lambda: len(open(f"{mesh.dir}/seen").readlines())
    assert mesh.send("main", range(100)).returncode == 0 and until(lambda: seen() == 100)
    if not CONTROL:
        port = mesh.address("receiver", "listen").split(":")[1]
        sh(
            f"nft 'add table inet t; add chain inet t in {{ type filter hook input priority 0; }}; add rule inet t in th sport {port} drop'"
        )
    mesh.send("main", range(100, 105), patience=1)
    assert until(lambda: seen() == 105, 5)
    mesh.kill("receiver")
    follower.kill()
    sh("nft flush ruleset")
    say("a reader has had 105 messages, and the sender calls", mesh.status("sender")["saved_through"], "saved")
    home = mesh.home("receiver")
    sh(f"rm -rf {home}/data/* {home}/config.anchor {home}/node.key {home}/published")
    open(f"{mesh.dir}/new.pub", "w").write(mesh.run("keygen", f"{home}/node.key", check=True).stdout)
    mesh.run("member", "replace", "receiver", "--key", "new.pub", "--dir", "mesh", check=True)
    mesh.start("receiver")
    channel = grpc.insecure_channel(mesh.api("receiver"), [("grpc.enable_http_proxy", 0)])
    describe = channel.unary_unary(
        "/scree.v1.Receiver/Describe", pb.DescribeRequest.SerializeToString, pb.DescribeResponse.FromString
    )
    subprocess.Popen(
        [SCREE, "publish", "mesh/membership", "--at", mesh.admin("sender")],
        cwd=mesh.dir,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    calls, ends, deadline = [], [], time.time() + 40
    while time.time() < deadline and ends.count(105) < 200:
        calls.append(describe.future(pb.DescribeRequest(), timeout=0.5))
        ends += [it.result().end_position for it in calls if it.done() and it.code() == grpc.StatusCode.OK]
        calls = [it for it in calls if not it.done()]
        time.sleep(0.004)
    short = [it for it in ends if it < 105]
    print(f"expected every end to be 105; got {len(short)} of {len(ends)} that are short: {sorted(set(short))}")
    return 1 if short else 0 if ends else 2


main(play)
