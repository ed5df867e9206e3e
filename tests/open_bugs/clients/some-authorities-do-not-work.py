#!/usr/bin/env python3
"""Clients of an authority on P-521, or of one that signs with ECDSA and SHA-512, are all refused.

The manual says that any X.509 authority will do, and the endpoint starts with these as its `client_ca` without a word.
--control has authorities on P-384 with SHA-384.
"""

from rig import *

kinds = {"p521": ("P-521", "sha512"), "p384": ("P-384", "sha512")}
for name, (curve, digest) in ({name: ("P-384", "sha384") for name in kinds} if CONTROL else kinds).items():
    certificate(f"ca-{name}", None, curve, digest, is_authority=True)
    certificate(name, f"ca-{name}", digest=digest)
    sh(f"openssl verify -CAfile ca-{name}.crt {name}.crt > /dev/null")
sh(
    f"cat ca-*.crt > all.pem; ({SCREE} access init --dir pki; {SCREE} access issue end --dir pki --host 127.0.0.1) > /dev/null 2>&1"
)
mesh = Mesh(start=False)
mesh.section(
    "sender",
    "endpoint.tls",
    {"certificate": f"{WORK}/pki/end.crt", "key": f"{WORK}/pki/end.key", "client_ca": f"{WORK}/all.pem"},
)
expected = "both clients are let in, or `scree check` refuses their authorities"
if b"all.pem" in (check := mesh.run("check", "--config", "m/sender/config.toml")).stderr and check.returncode:
    verdict(True, expected, check.stderr.decode().strip())
mesh.start("r0", "sender", "receiver")
wait(lambda: mesh.run("status", "--at", mesh.receiver_admin).returncode == 0, 20, "the mesh is healthy")
codes = {
    it: mesh.run("send", "--ca", "pki/ca.crt", "--cert", f"{it}.crt", "--key", f"{it}.key", input=b"open\n").returncode
    for it in kinds
}
verdict(
    not any(codes.values()),
    expected,
    f"check exits with {check.returncode}, send with {codes}; {set(re.findall('Unsupported[A-Za-z]*', str(lines('sender.err'))))}",
)
