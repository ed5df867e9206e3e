"""A mesh after a rollback, and the manual's pipeline."""

from rig import *


def rolled_back():
    """Positions 1 to 3 stand, 4 to 6 are new. The reader has been refused and reset. Gives the mesh and the six marks."""
    m = Mesh(
        settings=lambda site, _: {"reader_lag_seconds": 3600} | ({"readers": ["scada"]} if site == "receiver" else {})
    )
    m.start(), m.must_be_well()
    m.save(["a1", "a2", "a3"]), m.gateway("main", "scada"), time.sleep(1.5)
    [must("backup", "--config", m.sites[site][0].config, f"b-{site}") for site in SITES]
    m.save([f"gone{n}" for n in range(5)])
    marks = lambda *words: [it.split()[0] for it in m.read("main", "--marks", *words).stdout.splitlines()]
    old = marks()[-1]
    must("confirm", "--as", "scada", "--at", m.apis("receiver"), old)
    [it.kill() for it in m.machines()]
    [sh(f"rm -r {it.data}; cp -a b-{it.site}/data {it.data}") for it in m.machines()]
    [it.start() for it in m.machines()]
    sender = m.sites["sender"][0]
    stop = need(until(lambda: (sender.status() or {}).get("stop_id")), "no stop")
    sender.stop(), must("reinstate", "--overrule", "--stop", stop, "--config", sender.config), sender.start()
    need(until(lambda: all((it.status() or {}).get("state") == "running" for it in m.machines())), "no rollback")
    m.save(["b4", "b5", "b6"])
    need(m.read("main", "--as", "scada", "--after", old).returncode, "it is not refused")
    must("reset-reader", "scada", "--at", m.apis("receiver"))
    open("apply", "w").write(
        '#!/bin/sh\nwhile read -r mark rest; do echo "$rest" | sed "s/.*[[:space:]]//" >> plant; echo "$mark" > last; echo "$mark"; done\n'
    )
    os.chmod("apply", 0o755), open("plant", "w")
    return m, marks


def pipeline(m, program=SCREE, opening='echo "$last";'):
    """That of docs/running.md, without --follow."""
    at = f"--as scada --at {m.apis('receiver')}"
    done = sh(
        f'set -o pipefail; last=$(cat last); ({opening} {program} read {at} --marks --after "$last" | ./apply) | {program} confirm {at}'
    )
    say("pipeline:", done.returncode, done.stderr.strip()[:330])
    return done
