"""A mesh of real `scree` processes with the Kafka front end, in namespaces of its own."""

import json
import os
import re
import shutil
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.request

BIN = os.path.abspath(os.environ.get("BIN_DIR", "target/release")) + "/scree"
CONTROL = "--control" in sys.argv
TOPIC, ENDS, PORT = "scree", ["sender", "receiver"], 7400
API, ADMIN, KAFKA = 0, 2, 8


def run(main):
    """Runs `main` in new namespaces. It gives (is the bug there, last line)."""
    if not os.environ.get("RIG_INSIDE"):
        words = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
        words += [] if os.geteuid() == 0 else ["--map-root-user"]
        folder = tempfile.mkdtemp(prefix="scree-")
        try:
            code = subprocess.call([*words, sys.executable, *sys.argv], env=os.environ | {"RIG_INSIDE": folder})
        finally:
            if not os.environ.get("KEEP"):
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code if code in (0, 1) else 2)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if not os.environ.get("KEEP"):
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", os.environ["RIG_INSIDE"]], check=True)
    try:
        bug, line = main()
        code = int(bug)
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"cannot tell: expected the set-up to work, got {error!r}"
    sys.stderr.flush()
    print(line, flush=True)
    os._exit(code)


def eventually(attempt, seconds=30, what="a condition"):
    until = time.time() + seconds
    while True:
        if outcome := attempt():
            return outcome
        if time.time() > until:
            raise TimeoutError(f"{what} did not come in {seconds} s")
        time.sleep(0.05)


class Site:
    """`stream` maps an end to its [endpoint.stream] settings."""

    def __init__(self, senders=1, receivers=None, stream=None, kafka="", start=True):
        self.dir, self.procs = tempfile.mkdtemp(dir=os.environ["RIG_INSIDE"]), {}
        count = max(senders, receivers or senders)
        topology = {"relays": 1, "members": count, "links": [["sender", "r0"], ["r0", "receiver"]]}
        json.dump(topology, open(f"{self.dir}/t.json", "w"))
        self.scree("init", "--topology", f"{self.dir}/t.json", "--dir", f"{self.dir}/m", check=True)
        self.members = {end: [end] + [f"{end}.{i}" for i in range(1, count)] for end in ENDS}
        for end, nodes in self.members.items():
            settings = (stream or {}).get(end, {})
            for node in nodes:
                path = self.path(node, "config.toml")
                lines = [line for line in open(path).read().splitlines() if line.split(" ")[0] not in settings]
                at = lines.index("[endpoint.stream]") + 1
                lines[at:at] = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
                lines += ["[endpoint.kafka]", f'listen = "{self.address(node)}"']
                lines += [f"brokers = {json.dumps(self.addresses(end).split(','))}", kafka]
                open(path, "w").write("\n".join(lines) + "\n")
        if start:
            self.start_all()

    def start_all(self):
        self.start("r0", *self.members["sender"], *self.members["receiver"])
        self.healthy()

    def close(self):
        self.kill(*list(self.procs))
        shutil.rmtree(self.dir, ignore_errors=True)

    def scree(self, *words, **options):
        return subprocess.run([BIN, *map(str, words)], capture_output=True, text=True, timeout=120, **options)

    def path(self, node, name=""):
        return f"{self.dir}/m/{node}/{name}"

    def start(self, *nodes, **env):
        for node in nodes:
            role, log = "relay" if node == "r0" else node.split(".")[0], open(f"{self.dir}/{node}.log", "a")
            words = [BIN, role, "--config", self.path(node, "config.toml")]
            self.procs[node] = subprocess.Popen(words, stdout=log, stderr=log, env=os.environ | env)

    def kill(self, *nodes, how=signal.SIGKILL):
        for node in nodes:
            self.procs[node].send_signal(how)
        for node in nodes:
            self.procs.pop(node).wait()

    def log(self, node):
        return open(f"{self.dir}/{node}.log").read()

    def address(self, node, service=KAFKA):
        end = node.split(".")[0]
        return f"127.0.0.1:{PORT + 10 * self.members[end].index(node) + service + ENDS.index(end)}"

    def addresses(self, end, service=KAFKA):
        return ",".join(self.address(node, service) for node in self.members[end])

    def get(self, node, path):
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{self.address(node, ADMIN)}/{path}", timeout=1).read() or b" "
        except Exception:
            return None

    def leader(self, end, seconds=30):
        ready = lambda: next((it for it in self.members[end] if it in self.procs and self.get(it, "readyz")), None)
        return eventually(ready, seconds, f"a leader of the {end}")

    def status(self, end):
        return self.scree("status", "--at", self.addresses(end, ADMIN))

    def healthy(self, seconds=40):
        try:
            eventually(lambda: all(self.status(end).returncode == 0 for end in ENDS), seconds, "a good status")
        except TimeoutError:
            print(*(self.status(end).stdout for end in ENDS), sep="\n")
            raise

    def offsets(self, *words):
        done = self.scree("offsets", "--at", self.addresses("receiver", ADMIN), *words)
        return (done.stdout + done.stderr).strip()

    def stream(self, *words):
        """All payloads, as `scree read` prints them."""
        return self.scree("read", "--at", self.addresses("receiver", API), *words, check=True).stdout.splitlines()

    def producer(self, settings=None):
        import confluent_kafka

        usual = {"bootstrap.servers": self.addresses("sender"), "enable.idempotence": True, "log_level": 0}
        return confluent_kafka.Producer(usual | (settings or {}))

    def produce(self, values, seconds=60, settings=None):
        producer, errors = self.producer({"batch.size": 30000} | (settings or {})), []
        for value in values:
            producer.produce(TOPIC, value, on_delivery=lambda error, _: error and errors.append(error))
        assert producer.flush(seconds) == 0 and not errors, errors[:1]

    def consumer(self, group, settings=None, **callbacks):
        import confluent_kafka

        usual = {"bootstrap.servers": self.addresses("receiver"), "group.id": group, "log_level": 0}
        usual |= {"enable.auto.commit": False, "auto.offset.reset": "error"}
        consumer = confluent_kafka.Consumer(usual | (settings or {}))
        consumer.subscribe([TOPIC], **callbacks)
        return consumer


def take(consumer, count, seconds):
    """Up to so many records, and the errors on the way."""
    records, errors, until = [], [], time.time() + seconds
    while len(records) < count and time.time() < until:
        if (record := consumer.poll(0.1)) is not None:
            errors.append(record.error()) if record.error() else records.append(record)
    return records, errors


def back_up(site):
    """Copies both ends' data folders, while both are stopped."""
    site.kill(*ENDS, how=signal.SIGTERM)
    for end in ENDS:
        shutil.copytree(site.path(end, "data"), f"{site.dir}/{end}.backup")
    site.start(*ENDS)
    site.healthy()


def roll_back(site):
    """Follows "Both ends restored" of docs/recovery.md. The anchors are left alone."""
    site.kill(*ENDS, how=signal.SIGTERM)
    for end in ENDS:
        shutil.rmtree(site.path(end, "data"))
        shutil.copytree(f"{site.dir}/{end}.backup", site.path(end, "data"))
    site.start(*ENDS)
    eventually(lambda: "overrule" in site.status("sender").stdout, what="the stop")
    site.kill("sender", how=signal.SIGTERM)
    site.scree("reinstate", "--overrule", "--config", site.path("sender", "config.toml"), check=True)
    site.start("sender")
    for end in ENDS:
        site.leader(end)
