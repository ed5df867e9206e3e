#!/usr/bin/env python3
"""A leader dies with an entry that it has not passed on. The others go on, and then lose their link. It returns, hears both, and nobody is elected.

Promise: D2, G2; CHANGELOG: "A group elects a leader after a restart beside a dead link between its other members". Its disk is whole.
Trigger: the leader is cut off and killed with a request under way. With --control it is stopped in good order.
--sender plays it in the sender's group, and --behind has it stop in good order and miss 200 MB instead.
"""

from cuts import *


def play():
    m, site = Mesh(3, settings=lambda *_: {"keep_bytes": 8 << 20}), "sender" if "--sender" in sys.argv else "receiver"
    m.start()
    m.must_be_well()
    m.save(["first"])
    hub = m.leader(site)
    a, b = [it for it in m.sites[site] if it is not hub]
    if CONTROL or "--behind" in sys.argv:
        hub.stop()
    else:
        to = hub.api if site == "sender" else m.apis("sender")
        send = subprocess.Popen(
            [SCREE, "send", "--to", to], stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True
        )

        def feed():
            while not done.wait(0.005):
                print("load", file=send.stdin, flush=True)

        done = threading.Event()
        threading.Thread(target=feed, daemon=True).start()
        time.sleep(1)
        cut((hub, a), (hub, b))
        time.sleep(1.5)
        hub.kill(), done.set(), time.sleep(0.05), send.kill()
    m.save(["y" * 50000] * (4000 if "--behind" in sys.argv else 1))
    cut((a, b))
    time.sleep(1.5)
    hub.start()
    is_saved = until(lambda: saves(m), 30)
    for it in m.sites[site]:
        say(it, "(hub)" * (it is hub), findings(it))
    cut()
    need(until(lambda: saves(m), 30), "it stays stuck with the link back")
    verdict(
        not is_saved, "a saved message", "that" if is_saved else "none for 30 s, and one as soon as the link was back"
    )


main(play)
