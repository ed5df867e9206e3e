"""A mesh of separate processes under `scree-lab up`, in a namespace of its own. A checked stream runs through it, and the
sender is asked each second how each relay stands. Needs root."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request

BIN = os.path.abspath(os.environ.get("BIN_DIR", "target/release"))


def layers(width, depth):
    ranks = [["sender"], *([f"r{i * width + j}" for j in range(width)] for i in range(depth)), ["receiver"]]
    return [[a, b] for near, far in itertools.pairwise(ranks) for a in near for b in far]


def small(case):
    """Three layers of four relays. r4, in the middle, has the quickest links, and plays `kind`."""
    links = layers(4, 3)
    corrupt = lambda relay, **how: {"do": "corrupt", "relays": [relay], "as": how}
    events = [
        {"do": "shape", "links": "all", "delay_ms": 4},
        {"do": "shape", "links": [l for l in links if "r4" in l], "delay_ms": case.get("own_ms", 3.5)},
    ]
    if case.get("flap"):
        events.append({"do": "flap", "links": "all", "up_s": [2, 6], "down_s": [0.5, 2], "seed": case["seed"]})
    if case.get("others"):
        events += [corrupt("r0", kind="alibi", one_in=50), corrupt("r8", kind="mute", one_in=50)]
    if case.get("kind"):
        events.append(corrupt("r4", kind=case["kind"], one_in=2000, **case.get("fields", {})))
    return {"relays": 12, "links": links}, events


def drawn(case):
    """The brief's attack as `scree-lab draw` makes it: two thirds corrupt and shifting, all links flapping. No hunter.
    Of the never corrupt neighbours of the sender, every second one plays `kind` instead."""
    subprocess.run(
        [
            BIN + "/scree-lab",
            "draw",
            "--machines",
            "10",
            "--relays",
            str(case["relays"]),
            "--seed",
            str(case["seed"]),
            "--seconds",
            str(case["seconds"]),
            "--out",
            "w",
        ],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    topology, events = json.load(open("w/topology.json")), [json.loads(line) for line in open("w/faults.jsonl")]
    if case.get("nobody"):
        events = [e for e in events if e["do"] not in ("corrupt", "heal")]
    if case.get("steady"):
        events = [e for e in events if e["do"] != "flap"]
    doors = [r for r in json.load(open("w/load.json"))["hunter"]["spare"] if ["sender", r] in topology["links"]]
    if case.get("kind"):
        events.insert(0, {"do": "corrupt", "relays": doors[::2], "as": {"kind": case["kind"], "one_in": 2000}})
    case["droppers"], case["honest"] = doors[::2], doors[1::2]
    return topology, events


def measure(case):
    subprocess.run("ip link set lo up; mount -t tmpfs -o size=900m tmpfs .", shell=True, check=True)
    os.chdir(os.getcwd())
    topology, events = drawn(case) if "relays" in case else small(case)
    json.dump(topology, open("t.json", "w"))
    lab = subprocess.Popen(
        [
            BIN + "/scree-lab",
            "up",
            "--topology",
            "t.json",
            "--dir",
            "m",
            "--window",
            "20000",
            "--keep-bytes",
            str(64 << 20),
        ],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
        env=os.environ | case.get("env", {}),
    )
    while not os.path.exists("m/mesh.json"):
        time.sleep(0.1)
        assert lab.poll() is None
    mesh = json.load(open("m/mesh.json"))
    bare = lambda key: mesh[key].split("//")[-1]
    call = lambda key, path, body=None: urllib.request.urlopen(
        f"http://{bare(key)}/{path}", body and json.dumps(body).encode(), timeout=20
    ).read()

    def play(until):
        due = [{k: v for k, v in e.items() if k != "at"} for e in events if e.get("at", 0) <= until]
        events[:] = [e for e in events if e.get("at", 0) > until]
        if due:
            call("injector", "events", due)

    play(0)
    state = {"got": 0, "wrong": False}
    line = lambda i: b"%010d" % i * (case.get("size", 60) // 10) + b"\n"
    send = subprocess.Popen(
        [BIN + "/scree", "send", "--to", bare("sender_api"), "--patience", "3600"],
        stdin=subprocess.PIPE,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    began = time.time()

    def feed():
        fed = 0
        while True:
            time.sleep(0.001)
            due = min(fed + 1000, int((time.time() - began) * case.get("rate", 2000)))
            send.stdin.write(b"".join(map(line, range(fed, due))))
            send.stdin.flush()
            fed = due

    def read():
        for got in subprocess.Popen(
            [BIN + "/scree", "read", "--at", bare("receiver_api"), "--follow", "--from", "1"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ).stdout:
            state["wrong"] |= got != line(state["got"])
            state["got"] += 1

    for work in feed, read:
        threading.Thread(target=work, daemon=True).start()
    looks = []
    for tick in range(1, case["seconds"] + 1):
        time.sleep(max(0, began + tick - time.time()))
        play(tick)
        looks.append({it["relay"]: it for it in json.loads(call("sender_admin", "relays"))["relays"]})
    if case.get("dump"):
        json.dump(looks, open(case["dump"], "w"))
        shutil.copy("m/sender/log", case["dump"] + ".log")
    judged = looks[case["warm"] :]
    watched = case["droppers"] + case["honest"] if "relays" in case else list(looks[0])
    named = {
        r: round(100 * sum(look[r]["standing"] not in ("trusted", "untried") for look in judged) / len(judged))
        for r in watched
    }
    carried = {r: judged[-1][r]["delivered"] - judged[0][r]["delivered"] for r in watched}
    print(
        json.dumps(
            dict(
                seed=case["seed"],
                named=named,
                carried=carried,
                ever={r: looks[-1][r]["delivered"] for r in case.get("droppers", ["r4"])},
                honest=case.get("honest"),
                losses={k: sum(it[k] for it in looks[-1].values()) for k in ("lost", "excused")},
                **state,
            )
        ),
        flush=True,
    )
    os._exit(0)


def side_by_side(cases):
    runs = [
        subprocess.Popen(
            [sys.executable, "-B", os.path.abspath(__file__), json.dumps(case)], stdout=subprocess.PIPE, text=True
        )
        for case in cases
    ]
    results = [json.loads(run.communicate()[0] or "null") for run in runs]
    for result in results:
        print(result)
    if not all(result and result["got"] and not result["wrong"] for result in results):
        conclude(None, "running nodes and a whole stream", "a run that broke")
    return results


def conclude(is_bug, expected, got):
    print(f"expected: {expected}; got: {got}", flush=True)
    sys.exit(2 if is_bug is None else int(is_bug))


if __name__ == "__main__":
    case = json.loads(sys.argv[1])
    if os.environ.get("LAB_INSIDE"):
        measure(case)
    work = tempfile.mkdtemp(prefix="lab-")
    try:
        subprocess.run(
            [
                "timeout",
                "-s",
                "KILL",
                str(case["seconds"] + 60),
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
                sys.executable,
                os.path.abspath(__file__),
                sys.argv[1],
            ],
            cwd=work,
            env=os.environ | {"LAB_INSIDE": "1", "BIN_DIR": BIN, "TMPDIR": work},
        )
    finally:
        shutil.rmtree(work, ignore_errors=True)
