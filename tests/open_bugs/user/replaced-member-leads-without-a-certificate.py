#!/usr/bin/env python3
"""recovery.md, "A member lost": the steps put a member on a new machine, and "clients follow its leader" (promises.md, Groups).

Trigger: TLS as in "First deployment", whose certificate lists the three addresses. The steps are followed with a new address, as in their
example. They name no certificate, so the member gets the group's. Later it is elected. The clients even know its address.
Expected: commands are saved; or `scree check` refuses or warns of that member; or the steps ask for a new certificate.
"""

from rig import *


def play():
    mesh = Mesh(members=3)
    must("access", "init", "--dir", "pki")
    hosts = [it.host for it in mesh.sites["sender"]] + [host("sender", 8)] * CONTROL
    must("access", "issue", "sender", "--dir", "pki", "--host", ",".join(hosts))
    must("access", "issue", "op", "--dir", "pki", "--admin", "--submit", "*")
    tls = ["--ca", "pki/ca.crt", "--cert", "pki/op.crt", "--key", "pki/op.key"]

    def secure(it):
        sh(f"cp pki/sender.crt pki/sender.key pki/ca.crt {it.dir}")
        it.more = "[endpoint.tls]\n" + toml({"certificate": "sender.crt", "key": "sender.key", "client_ca": "ca.crt"})
        it.configure()

    for it in mesh.sites["sender"]:
        secure(it)
    mesh.start()
    mesh.must_be_well("sender", 40, *tls)
    lost = mesh.sites["sender"][1]
    lost.kill()
    new = lost.replace(8)
    rest = ",".join(it.admin for it in mesh.sites["sender"] if it is not lost)
    need(until(lambda: mesh.publish(rest, "--wait", 5, *tls).returncode == 0, 40), "the change was not published")
    new.take_charter()
    secure(new)
    check = scree("check", "--config", new.config)
    if check.returncode or any(new.host in line and "certificate" in line for line in check.said.splitlines()):
        verdict(False, "a word about the certificate", "one from `scree check`")
    if not CONTROL and "certificate" in manual("recovery.md", "A member lost"):
        verdict(False, "a word about the certificate", "one in the steps")
    new.start()
    mesh.sites["sender"][1] = new
    need(until(lambda: scree("status", "--at", rest, *tls).returncode == 0, 40), "the new member never caught up")
    need(
        until(lambda: scree("group", "handover", "--to", "sender.1", "--at", rest, *tls).returncode == 0), "no handover"
    )
    time.sleep(2)
    sent = mesh.send(["open 17"], "main", *tls)
    far = mesh.status("receiver")
    back = scree("group", "handover", "--at", mesh.admins("sender"), *tls)
    say("send:", sent.said[-330:], "\nhandover:", back.said)
    verdict(
        sent.returncode != 0,
        "the command saved",
        f"send exits with {sent.returncode}; check passed, the receiver's status exits with {far.returncode}, "
        f"and a handover with {back.returncode}",
    )


main(play)
