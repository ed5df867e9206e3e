#!/usr/bin/env python3
"""docs/operations.md gives 6 GB to a sender with window_messages = 4200000 and window_bytes = 4294967296. A start reads the
unsaved messages twice, from the log and from the ring, and holds both. This fills a part of that window while the receiver
is away (UNSAVED_MB, 1000 by default), restarts the sender, and scales its peak memory to the whole window.
--control leaves out the restart. Needs twice UNSAVED_MB of disk and of memory."""

from rig import *

WINDOW, SIZING, COUNT = 4294967296, 6 << 30, int(os.environ.get("UNSAVED_MB", 1000)) * 1000


def peak(mesh):
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{mesh.procs['sender'].pid}/status").read())[1]) << 10


def play(mesh):
    import grpc
    from scree import scree_pb2 as pb

    for end in ("sender", "receiver"):
        mesh.set(end, window_messages=4200000, window_bytes=WINDOW)
    mesh.start_all()
    mesh.stop("receiver")
    idle, payloads = peak(mesh), [b"x" * 1000] * 100
    channel = grpc.insecure_channel(mesh.to, [("grpc.enable_http_proxy", 0)])
    submit = channel.stream_stream(
        "/scree.v1.Sender/Submit", pb.SubmitRequest.SerializeToString, pb.SubmitResponse.FromString
    )
    call = submit(
        (pb.SubmitRequest(producer="plant", first_seq=seq, payloads=payloads) for seq in range(1, COUNT, 100)),
        timeout=150,
    )
    need(any(answer.accepted_through == COUNT for answer in call), "the messages to be accepted")
    call.cancel()
    say(f"with {COUNT // 1000} MB unsaved, the running sender has peaked at {peak(mesh) / 1e6:.0f} MB")
    if not CONTROL:
        mesh.stop("sender")
        mesh.start("sender")
        need(wait(lambda: mesh.status("sender"), 120), "the sender to start")
    whole = idle + (peak(mesh) - idle) * 4200000 / COUNT
    return (
        whole <= SIZING,
        "at most 6 GiB with a full window",
        f"{peak(mesh) / 1e6:.0f} MB for {COUNT // 1000} MB unsaved, which makes {whole / 2**30:.1f} GiB",
    )


run(play)
