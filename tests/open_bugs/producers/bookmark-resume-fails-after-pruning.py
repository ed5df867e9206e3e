#!/usr/bin/env python3
"""An outbox producer that resumes from its bookmark can never go on, if it waits for each message and the sender has pruned
and restarted.

It waits for each message to be saved, as the manual's producer does, and stores its bookmark after every tenth. It
crashes after message 15. Each restart resends message 11, waits, and gets Refused(UNVERIFIABLE). No tickets are used.
--control sets no retention limit.
"""

import scree
from rig import *


def main():
    site = Site(stream={"sender": {"segment_bytes": 1 << 20} | ({} if CONTROL else {"keep_bytes": 4 << 20})})
    stored = [scree.Bookmark()]

    def work_off(last):
        with scree.Producer(site.address("sender", API), "desk", after=stored[0]) as producer:
            for number in range(stored[0].seq + 1, last + 1):
                producer.send(b"open %d" % number)
                producer.flush(timeout=20)
                if number % 10 == 0:
                    stored[0] = producer.bookmark

    work_off(15)
    site.scree("send", input=("x" * 1000 + "\n") * 20_000, check=True)
    pruned = lambda: int(re.search(rb'"pruned_through": ?(\d+)', site.get("sender", "status"))[1])
    eventually(lambda: CONTROL or pruned() > 15, 60, "pruning")
    time.sleep(2)
    site.kill("sender")
    site.start("sender")
    eventually(lambda: site.scree("status").returncode == 0, 60, "a good status")
    fates = []
    for _ in range(3):
        try:
            fates.append(work_off(20) or "all saved")
        except (scree.Error, TimeoutError) as error:
            print(repr(error))
            fates.append(str(error).split(":")[0])
    new = site.stream("--from", 20_016)
    return len(
        new
    ) != 5, f"expected the restarted producer's 5 new messages, got {len(new)}; its three starts ended with {fates}"


run(main)
