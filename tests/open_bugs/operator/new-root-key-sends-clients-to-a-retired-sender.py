#!/usr/bin/env python3
"""After a change of the root key, clients prefer a retired sender that was cut off and has never stopped, for good.

A new root begins the serials anew, and clients pass over the claim with the lower serial.
Trigger: the membership has changed once; the sender is evacuated while cut off; the root key is changed; producers list both sites.
With --control the root key stays, and the new site is merely restarted.
"""

from rig import *


def play():
    m = Mesh(relays=2)
    m.start(), m.must_be_well()
    old, receiver = m.sites["sender"][0], m.sites["receiver"][0]
    m.member("unlink", "sender", "r1")
    need(m.publish(old.admin, "--force").returncode == 0, "not published")
    m.save(["a"]), time.sleep(1.5)
    port = old.listen.split(":")[1]
    need(
        not sh(
            f"nft 'add table inet t; add chain inet t i {{ type filter hook input priority 0; }}; add rule inet t i ip daddr {old.host} th dport {port} drop; add rule inet t i ip saddr {old.host} th sport {port} drop'"
        ).returncode,
        "nft",
    )
    m.stop_relays()
    old.proc.send_signal(signal.SIGSTOP)
    os.mkdir((new := Machine(m, "sender", 1, "sender")).data)
    m.start_relays()
    move_site(m, "sender", [new])
    need(until(lambda: m.send(["b"]).returncode == 0, 30), "the successor does not serve")
    [it.stop() for it in m.machines()], m.stop_relays()
    if not CONTROL:
        m.ca = "ca2"
        m.init(1, [new.host, receiver.host], "127.0.4.1")
        for it in m.machines():
            it.listen = re.search(r'listen = "(.*)"', open(f"ca2/{it.node}/config.toml").read())[1].replace(
                "0.0.0.0", it.host
            )
            sh(f"rm -f {it.dir}/{{node.key,charter,root.pub}}; mv ca2/{it.node}/node.key {it.dir}/")
            it.take_charter(), it.configure()
    m.start()
    need(until(lambda: m.send(["c"]).returncode == 0, 30), f"the new mesh does not serve: {m.complaints()}")
    old.proc.send_signal(signal.SIGCONT), time.sleep(2)
    codes = []
    for n in range(6):
        done = scree("send", "--to", f"{old.api},{new.api}", "--patience", 2, input=f"d{n}\n")
        codes.append(done.returncode)
    show(done, "send")
    verdict(any(codes), "all six saved", codes)


main(play)
