"""C16, C1 and G2: clients work through gRPC proxies, wait out any outage, and follow a group's leader.

Each member stands behind a port of nginx, with the long `grpc_read_timeout` that streaming calls are usually given (1 h).
Trigger: a follower loses power, so that its connections vanish without a word, and boots again. Later it gets the lead.
Control: its process is only killed, so the kernel closes its connections.
Expected: a producer that has been running all along has its next command saved."""

from rig import *


def main():
    import scree

    site = Site(members=3, streams={})
    nodes = site.members["sender"]
    site.nginx(
        "".join(
            f"server {{ listen 127.0.0.1:{8000 + i} http2; location / {{ grpc_read_timeout 1h; grpc_pass grpc://127.0.0.1:{site.port(it, API)}; }} }}"
            for i, it in enumerate(nodes)
        )
    )
    address = ",".join(f"127.0.0.1:{8000 + i}" for i in range(3))
    producer = scree.Producer(address, "desk")
    producer.submit(b"open 17").position(20)
    time.sleep(2)
    follower = next(it for it in nodes if it != site.leader("sender"))
    port = site.port(follower, API)
    if not CONTROL:
        # The orphaned sockets send their FIN into the void, and are then forgotten, as by a machine that boots.
        sh("sysctl -qw net.ipv4.tcp_orphan_retries=1")
        site.cut(port)
    site.kill(follower)
    if not CONTROL:
        eventually(
            lambda: not subprocess.check_output(f"ss -Htn sport = :{port}", shell=True), 60, "the end of its sockets"
        )
        site.cut()
    site.start(follower)
    site.healthy()
    site.lead(follower)
    site.scree("send", "--to", address, input="a new client gets through\n", check=True)
    began = time.time()
    try:
        producer.submit(b"close 4").position(75)
    except TimeoutError as error:
        return True, f"expected the command to be saved; got nothing in 75 s: {error}"
    return False, f"expected the command to be saved; it was after {time.time() - began:.1f} s"


run(main)
