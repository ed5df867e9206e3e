"""C16, G2 and C1: clients work through gRPC proxies, and follow a group's leader.

Trigger: one nginx serves the three members under three host names on one port, as any ingress does. The client lists all
three, as the manual says. The first of them is killed, and another leads. Control: nginx has a port for each member.
Expected: the next command is saved, and is read."""

from rig import *


def main():
    site = Site(members=3, streams={})
    lists, servers = {}, ""
    site.hosts(*(f"{end}{i}.example" for end in ENDS for i in range(3)))
    for number, end in enumerate(ENDS):
        first = site.leader(end)
        nodes = sorted(site.members[end], key=lambda it: it != first)
        places = [(f"{end}{i}.example", 8000 + (10 * number + i if CONTROL else 0)) for i in range(3)]
        lists[end] = ",".join(f"{host}:{port}" for host, port in places)
        for node, (host, port) in zip(nodes, places):
            servers += f"server {{ listen 127.0.0.1:{port} http2; server_name {host}; location / {{ grpc_pass grpc://127.0.0.1:{site.port(node, API)}; }} }}"
    site.nginx(servers)
    send = lambda: site.scree("send", "--to", lists["sender"], "--patience", 15, input="open 17\n")
    read = lambda: subprocess.run(
        ["timeout", "15", BIN, "read", "--at", lists["receiver"]], capture_output=True, text=True
    )
    assert send().returncode == 0 and read().stdout == "open 17\n"
    site.kill(*(site.leader(end) for end in ENDS))
    print("now leading:", *(site.leader(end) for end in ENDS))
    site.scree("send", "--to", site.addresses("sender"), input="direct\n", check=True)
    sent, got = send(), read()
    print(sent.stderr.strip(), got.stderr.strip()[:400], sep="\n")
    return (
        sent.returncode != 0 or got.returncode != 0,
        f"expected both to succeed; send exits with {sent.returncode}, and read with {got.returncode}",
    )


run(main)
