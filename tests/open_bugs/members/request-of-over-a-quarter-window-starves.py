#!/usr/bin/env python3
"""While the window is full, short requests starve for ever any request of over a quarter of the window.

Promise: S14. "A full window refuses short requests as often as long ones, so that none starves."

Trigger: the mesh is narrowed to 300 KB/s, and one producer keeps the default window of 200,000 messages full with requests of 500. Another
offers one of 65,000 short messages (Kafka's batches may have 65,536), again and again. The control offers 40,000.

Expected: it is accepted before the short ones have taken twice the places that it needs.
"""

import queue
import threading

import grpc
from rig import *
from scree import scree_pb2 as pb


def play():
    m = Mesh()
    m.tune(["sender"], "main", window_bytes=256 << 20)
    m.up()
    sh(
        "nft 'add table inet t; add chain inet t in { type filter hook input priority 0; }; add rule inet t in tcp dport 7400-7403 accept; add rule inet t in tcp sport 7400-7403 accept; add rule inet t in limit rate over 300 kbytes/second drop'"
    )
    submit = grpc.insecure_channel(m.api("sender"), [("grpc.enable_http_proxy", 0)]).stream_stream(
        "/scree.v1.Sender/Submit", pb.SubmitRequest.SerializeToString, pb.SubmitResponse.FromString
    )
    taken, refused = {"short": 0, "long": 0}, {"short": 0, "long": 0}

    def produce(name, count, gap):
        requests = queue.Queue()
        answers = submit(iter(requests.get, None))
        while True:
            requests.put(pb.SubmitRequest(producer=name, first_seq=taken[name] + 1, payloads=[b"x" * 10] * count))
            answer = next(it for it in answers if it.refusal.reason or it.accepted_through > taken[name])
            if answer.refusal.reason:
                refused[name] += 1
                time.sleep(gap)
            else:
                taken[name] += count

    threading.Thread(target=produce, args=("short", 500, 0.005), daemon=True).start()
    assert until(lambda: refused["short"] > 20, 30), "the window did not fill"
    before = taken["short"]
    threading.Thread(target=produce, args=("long", 40000 if CONTROL else 65000, 0.02), daemon=True).start()
    until(lambda: taken["long"] or taken["short"] - before > 130000, 120)
    print(
        f"expected: the long request is accepted; got: {taken['long']} of it after {refused['long']} refusals, and {taken['short'] - before} of the short ones meanwhile"
    )
    return 0 if taken["long"] else 1 if taken["short"] - before > 65000 else 2


main(play)
