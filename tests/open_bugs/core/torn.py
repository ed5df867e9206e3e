"""Kills a leader while it replicates one large request."""

import grpc
from rig import *
from scree import scree_pb2 as pb


def submit(mesh, node, *requests, timeout=30):
    channel = grpc.insecure_channel(
        f"127.0.0.1:{mesh.port(node, 'api')}", [("grpc.enable_http_proxy", 0), ("grpc.use_local_subchannel_pool", 1)]
    )
    call = channel.stream_stream(
        "/scree.v1.Sender/Submit", pb.SubmitRequest.SerializeToString, pb.SubmitResponse.FromString
    )(iter(requests), timeout)
    call.channel = channel
    return call


def tear(mesh, end, name="big", cuts=True):
    """The firewall only fixes the moment of the death: the leader falls silent once it has sent its peers 3.3 MB. Gives the dead one."""
    leader = mesh.leader(end)
    ports = ", ".join(str(mesh.port(node, "peer")) for node in mesh.ends[end])
    if cuts:
        mesh.drop(f"meta skgid {mesh.gid(leader)} tcp dport {{ {ports} }} quota over 3300 kbytes")
    call = submit(
        mesh,
        mesh.leader("sender"),
        pb.SubmitRequest(
            producer=name, first_seq=1, payloads=[b"%s %010d " % (name.encode(), n) + b"x" * 64000 for n in range(60)]
        ),
    )
    time.sleep(0.3)
    mesh.kill(leader)
    call.cancel()
    call.channel.close()
    need(until(lambda: mesh.leader(end), 10), "no new leader")
    mesh.drop()
    return leader
