#!/usr/bin/env python3
"""A single sender is drained, and grown into a group by the guide. Nobody runs `drain --undo`, but it takes messages again.
`--control` only restarts it."""

from rig import *


def play():
    mesh = Mesh(1)
    os.chdir(mesh.dir)
    mesh.start()
    need(mesh.healthy() and mesh.send(10).returncode == 0, "the mesh did not start")
    need(mesh.run("drain").returncode == 0, "the drain failed")
    if not CONTROL:
        new = ["sender.1", "sender.2"]
        for node in new:
            os.mkdir(mesh.path(node))
            sh(f"{BIN} keygen m/{node}/node.key > {node}.pub && cp m/root.pub m/{node}/")
            text = open(mesh.path("sender", "config.toml")).read().replace('node = "sender"', f'node = "{node}"')
            open(mesh.path(node, "config.toml"), "w").write(text.replace(":740", f":74{node[-1]}"))
        sh(
            f"{BIN} member grow sender --dir m --keys sender.1.pub,sender.2.pub --addresses 127.0.0.1:7414,127.0.0.1:7424 --peer-addresses 127.0.0.1:7506,127.0.0.1:7516,127.0.0.1:7526"
        )
        mesh.run("publish", "m/membership", "--wait", "3")
        mesh.ends["sender"] += new
        mesh.start(*new)
    mesh.stop("sender")
    mesh.start("sender")
    time.sleep(4)
    need(
        until(lambda: (node := mesh.leader("sender")) and mesh.status(node)["state"] == "running", 30),
        "the sender did not come back",
    )
    sent = mesh.send(1, patience=4)
    return (
        mesh.saved() > 10,
        "the drained sender refuses a new message",
        f"`scree send` exits with {sent.returncode}; {mesh.verdict('sender')[1].splitlines()[0]}",
    )


main(play)
