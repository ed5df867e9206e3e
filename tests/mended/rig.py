"""A small mesh of real `scree` processes with several streams, in namespaces and a tmpfs of its own."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

SCREE = os.path.abspath(os.environ.get("BIN_DIR", "target/release")) + "/scree"
CONTROL, ENDS = "--control" in sys.argv, ["sender", "receiver"]
T0 = time.time()


def main(play, seconds=225):
    """`play` returns the exit status. All its processes end with the namespace."""
    if "RIG_FOLDER" not in os.environ:
        with tempfile.TemporaryDirectory(prefix="rig-") as folder:
            words = [
                "timeout",
                "-s",
                "KILL",
                str(seconds),
                "unshare",
                "--net",
                "--mount",
                "--pid",
                "--fork",
                "--kill-child",
                "--mount-proc",
            ]
            code = subprocess.run(
                [*words, sys.executable, "-B", "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]],
                env=os.environ | {"RIG_FOLDER": folder},
            ).returncode
        if code not in (10, 11, 12):
            print(f"expected a verdict; got the exit status {code}")
        sys.exit(code - 10 if code in (10, 11) else 2)
    try:
        sh(f"ip link set lo up && mount -t tmpfs -o size=2g none {os.environ['RIG_FOLDER']}")
        code = play()
    except Exception as error:
        traceback.print_exc()
        print(f"expected a verdict; got {error!r}")
        code = 2
    if "RIG_LOGS" in os.environ:
        subprocess.run("mkdir -p $RIG_LOGS; cp $RIG_FOLDER/*.log $RIG_LOGS", shell=True)
    sys.stdout.flush()
    os._exit(10 + (code or 0))


def sh(line):
    return subprocess.run(line, shell=True, check=True, stdout=subprocess.PIPE, text=True).stdout


def say(*words):
    print(f"[{time.time() - T0:5.1f}]", *words, flush=True)


def until(holds, seconds=30):
    deadline = time.time() + seconds
    while not (value := holds()) and time.time() < deadline:
        time.sleep(0.1)
    return value


def listens(address):
    with socket.socket() as it:
        return it.connect_ex((address.split(":")[0], int(address.split(":")[1]))) == 0


def other(end):
    return ENDS[1 - ENDS.index(end)]


class Mesh:
    """`streams` maps each further stream to the site that sends it."""

    def __init__(self, members=1, streams={}, classes={}, name="mesh"):
        self.dir, self.procs, self.name = os.environ["RIG_FOLDER"], {}, name
        self.members = {end: [end] + [f"{end}.{i}" for i in range(1, members)] for end in ENDS}
        self.senders = {"main": "sender"} | streams
        declared = {it: {"from": site, "class": classes.get(it, "live")} for it, site in streams.items()}
        topology = {
            "relays": 1,
            "members": members,
            "links": [["sender", "r0"], ["r0", "receiver"]],
            "streams": declared,
        }
        json.dump(topology, open(f"{self.dir}/topology.json", "w"))
        self.run("init", "--topology", "topology.json", "--dir", name, check=True)
        for stream in self.senders:
            self.tune(self.nodes[1:], stream, segment_bytes=1 << 20, window_bytes=8 << 20)

    @property
    def nodes(self):
        return ["r0"] + self.members["receiver"] + self.members["sender"]

    def home(self, node):
        return f"{self.dir}/{self.name}/{node}"

    def config(self, node):
        return f"{self.home(node)}/config.toml"

    def data(self, node, stream="main"):
        return f"{self.home(node)}/data" + ("" if stream == "main" else f"/stream-{stream}")

    def anchor(self, node, stream="main"):
        return f"{self.home(node)}/config.anchor" + ("" if stream == "main" else f"/stream-{stream}")

    def address(self, node, key):
        return re.search(rf'(?m)^{key} = "(.*)"', open(self.config(node)).read())[1]

    def api(self, end):
        return ",".join(self.address(it, "api") for it in self.members[end])

    def admin(self, end):
        return ",".join(self.address(it, "admin") for it in self.members[end])

    def put(self, nodes, section, **values):
        """Sets keys in one section of each node's config."""
        for node in [nodes] if isinstance(nodes, str) else nodes:
            text = open(self.config(node)).read()
            if f"[{section}]\n" not in text:
                text += f"\n[{section}]\n"
            found = re.search(rf"(?ms)^\[{re.escape(section)}\]\n(.*?)(?=^\[|\Z)", text)
            lines = [it for it in found[1].splitlines() if it and it.split(" ")[0] not in values]
            lines += [f"{k} = {json.dumps(v)}" for k, v in values.items() if v is not None]
            open(self.config(node), "w").write(
                text[: found.start(1)] + "\n".join(lines) + "\n\n" + text[found.end(1) :]
            )

    def tune(self, nodes, stream, **values):
        self.put(nodes, "endpoint.stream" if stream == "main" else f"endpoint.streams.{stream}.stream", **values)

    def drop_section(self, node, stream):
        text = open(self.config(node)).read()
        open(self.config(node), "w").write(
            re.sub(rf"(?ms)^\[endpoint\.streams\.{stream}(\.\w+)?\]\n.*?(?=^\[|\Z)", "", text)
        )

    def wipe(self, folder):
        """Empties one stream's folder, and leaves the others' in it."""
        for name in os.listdir(folder) if os.path.isdir(folder) else []:
            if not name.startswith("stream-"):
                sh(f"rm -rf '{folder}/{name}'")

    def run(self, *words, timeout=100, **more):
        try:
            return subprocess.run(
                [SCREE, *map(str, words)], cwd=self.dir, capture_output=True, text=True, timeout=timeout, **more
            )
        except subprocess.TimeoutExpired as it:
            return subprocess.CompletedProcess(
                words, 124, (it.stdout or b"").decode(), (it.stderr or b"").decode() + "(timed out)"
            )

    def show(self, *words, **more):
        done = self.run(*words, **more)
        say("$ scree", *words, "->", done.returncode, (done.stdout + done.stderr).strip()[:1800])
        return done

    def start(self, *nodes):
        for node in nodes or self.nodes:
            log, role = open(f"{self.dir}/{node}.log", "a"), "relay" if node == "r0" else re.split("[.-]", node)[0]
            self.procs[node] = subprocess.Popen([SCREE, role, "--config", self.config(node)], stdout=log, stderr=log)
        for node in nodes or self.nodes:
            until(lambda: node == "r0" or self.procs[node].poll() is not None or listens(self.address(node, "api")), 15)

    def stop(self, *nodes, sign=15):
        procs = [self.procs.pop(node) for node in nodes or list(self.procs)]
        for p in procs:
            p.send_signal(sign)
        for p in procs:
            p.wait()

    def kill(self, *nodes):
        self.stop(*nodes, sign=9)

    def status(self, end, stream=None, at=None):
        text = self.run(
            "status", "--json", "--at", at or self.admin(end), *(["--stream", stream] if stream else [])
        ).stdout
        return json.loads(text) if text.startswith("{") else {}

    def findings(self, end, stream=None, at=None):
        status = self.status(end, stream, at)
        return [(it["reason"], it["words"]) for it in status["findings"]] if status else "no status"

    def leader(self, end):
        return (self.status(end).get("group") or {}).get("leader")

    def is_healthy(self):
        return all(self.run("status", "--at", self.admin(end)).returncode == 0 for end in ENDS)

    def up(self):
        self.start()
        assert until(self.is_healthy, 45), f"the mesh has not come up: {[self.findings(it) for it in ENDS]}"
        return self

    def send(self, stream, lines, *more, patience=10):
        words = ["send", "--to", self.api(self.senders[stream]), "--stream", stream, "--patience", patience, *more]
        return self.run(*words, input="".join(f"{it}\n" for it in lines))

    def read(self, stream, *more, timeout=20):
        return self.run(
            "read", "--at", self.api(other(self.senders[stream])), "--stream", stream, *more, timeout=timeout
        )

    def grow(self, end):
        """Signs and publishes the growth of a single end to three, and makes the new members' folders."""
        digit, home = ENDS.index(end), self.home(end)
        for i in 1, 2:
            os.makedirs(f"{self.dir}/key-{end}{i}")
            open(f"{self.dir}/{end}{i}.pub", "w").write(self.run("keygen", f"key-{end}{i}/node.key", check=True).stdout)
        self.run(
            "member",
            "grow",
            end,
            "--dir",
            self.name,
            "--keys",
            f"{end}1.pub,{end}2.pub",
            "--addresses",
            f"127.0.0.1:{7514 + digit},127.0.0.1:{7524 + digit}",
            "--peer-addresses",
            ",".join(f"127.0.0.1:{port + digit}" for port in (7506, 7516, 7526)),
            check=True,
        )
        self.run("publish", f"{self.name}/membership", "--wait", "3")
        for i in 1, 2:
            node = f"{end}.{i}"
            sh(
                f"cp {self.dir}/key-{end}{i}/node.key {home}/*.stream {home}/root.pub {self.home(node)}; mkdir -p {self.data(node)}"
            )
            text = (
                open(self.config(end))
                .read()
                .replace(f'node = "{end}"', f'node = "{node}"')
                .replace("127.0.0.1:740", f"127.0.0.1:75{i}")
            )
            open(self.config(node), "w").write(text)
            self.members[end].append(node)
