#!/usr/bin/env python3
"""Plays the job of `scree-lab draw` on many machines, and checks every message.

    bench/machines.py play --hosts 'NAME{}' --count N --index I --lab FILE --secret FILE --data DIR --out DIR --seed S
    bench/machines.py sum DIR...

Start `play` on all machines at about the same time, alike but for --index. Machine 0 is the sender and 1 the receiver.
Machine 2 makes the load, injects the faults and checks the stream. The others run relays. Each ends by itself, once the
injector has hung up or at --limit. Then gather the --out folders anywhere below DIR, and `sum` says where the time went.
"""

import argparse
import contextlib
import json
import lzma
import os
import re
import resource
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from sampling import Record, Sampler
from summing import FIRST_RELAYS, LOAD, RECEIVER, SENDER, sum_up

KEEP_BYTES = 2 << 30
# Of an endpoint's admin port, from the first.
ADMIN_OFFSET = 2
# One relay host in so many may fail to start.
ABSENT_ONE_IN = 12
# For the relays' hosts, and for the sender's, which starts after them. A run that lacks it must not hold the machines.
HOSTS_WAIT_S, SENDER_WAIT_S = 120, 220
# For the last few.
STRAGGLER_WAIT_S = 10
# The most that passes between the injector's call and the load.
PRELUDE_S = 80
# A host's main thread, its listener, and one for each call. Only the injector's call lasts for this long.
IDLE_THREADS, CALL_S = 2, 5
GREETING_GAP_S = 10
LOG_TAIL_BYTES = 2000


class Machine:
    def __init__(self, args: argparse.Namespace, work: Path) -> None:
        self.args, self.work, self.job = args, work, work / "job"
        self.deadline = time.monotonic() + args.limit
        self.record: Record = {"index": args.index, "status": 2, "log": "", "started_at": time.time()}
        self.relay_hosts: int = args.count - FIRST_RELAYS
        self.hosts = [index for index in range(args.count) if index != LOAD]
        (work / "hosts").write_text("".join(f"{self.name(index)}:{args.port}\n" for index in self.hosts))

    def name(self, index: int) -> str:
        return str(self.args.hosts.format(index))

    def draw(self) -> None:
        args = self.args
        options = {"machines": self.relay_hosts, "relays": args.relays * self.relay_hosts, "seed": args.seed}
        options |= {"seconds": args.seconds, "rate": args.rate, "out": self.job}
        # An older `scree-lab` knows neither.
        options |= {"neighbours": args.neighbours, "lose-machines": args.lose_machines}
        words = [f"--{name}={value}" for name, value in options.items() if value is not None]
        subprocess.run([args.lab, "draw", *words, *["--topology-only"] * (args.index != LOAD)], check=True)
        # Every host draws the same, which compares their processors.
        self.record |= {"drawn_at": time.time(), "draw_s": resource.getrusage(resource.RUSAGE_CHILDREN).ru_utime}
        model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
        self.record["processor"] = model[1] if model else "unknown"

    @contextlib.contextmanager
    def lab(self, command: str, *words: str) -> Iterator[tuple[subprocess.Popen[bytes], Sampler]]:
        shared = [f"--hosts={self.work}/hosts", f"--secret={self.args.secret}", f"--keep-bytes={KEEP_BYTES}"]
        with open(self.work / "log", "w") as log:
            child = subprocess.Popen([self.args.lab, command, *shared, *words], stdout=log, stderr=log)
        sampler = Sampler(child.pid)
        sampler.take_machine()
        try:
            yield child, sampler
        finally:
            logs = [self.work / "log", *(self.work / "mesh" / end / "log" for end in ("sender", "receiver"))]
            bytes_max = LOG_TAIL_BYTES * (10 if self.args.index < FIRST_RELAYS else 1)
            self.record["log"] = "".join(log.read_text()[-bytes_max:] for log in logs if log.exists())
            self.record |= sampler.end() | {"unsampled": dict(sampler.failures)}
            child.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                child.wait(5)
            child.kill()
            child.wait()

    def await_hosts(self, indices: list[int], seconds: float) -> list[int]:
        """Returns those that do not listen yet."""

        def is_absent(index: int) -> bool:
            with contextlib.suppress(OSError), socket.create_connection((self.name(index), self.args.port), timeout=3):
                return False
            return True

        until, spare = min(self.deadline, time.monotonic() + seconds), len(indices) // ABSENT_ONE_IN
        with ThreadPoolExecutor(128) as pool:
            while indices and time.monotonic() < until:
                indices = [index for index, absent in zip(indices, pool.map(is_absent, indices), strict=True) if absent]
                if len(indices) <= spare:
                    until = min(until, time.monotonic() + STRAGGLER_WAIT_S)
                time.sleep(0.3)
        return indices

    def conduct(self) -> None:
        args, record = self.args, self.record
        record |= {"flooders": self.edit_job(), "seconds": args.seconds}
        if self.await_hosts([SENDER], SENDER_WAIT_S):
            record["log"] = "the sender's host is not up"
            return
        time.sleep(args.settle)
        figures = self.work / "figures.json"
        words = [f"--workload={self.job}", f"--json={figures}", f"--absent-max={self.relay_hosts // ABSENT_ONE_IN}"]
        with self.lab("conduct", *words) as (child, sampler), open(self.work / "log") as log:
            while child.poll() is None and time.monotonic() < self.deadline:
                print(news := log.read(), end="", file=sys.stderr, flush=True)
                if "began_at" not in record and "saved/s" in news:
                    record["began_at"] = time.time() - 1
                    sampler.take_processes(args.seconds + PRELUDE_S)
                time.sleep(0.2)
        record["status"] = child.returncode if child.returncode >= 0 else 2
        if figures.exists():
            record["figures"] = json.loads(figures.read_text())
            for vitals in record["figures"]["vitals"]:
                del vitals["machines"]

    def edit_job(self) -> str:
        """The network's own delay replaces the drawn one. Returns a bitmap of the relays that ever flood."""
        path = self.job / "faults.jsonl"
        events = [json.loads(line) for line in path.read_text().splitlines() if '"do":"shape"' not in line]
        floods = [event for event in events if event.get("as", {}).get("kind") == "flood"]
        for event in floods if self.args.no_flooders else []:
            del event["as"]["mbit_s"]
            event["as"] |= {"kind": "drop", "one_in": 1_000_000}
        path.write_text("".join(json.dumps(event) + "\n" for event in events))
        return hex(sum(1 << int(relay[1:]) for relay in {relay for event in floods for relay in event["relays"]}))

    def host(self) -> None:
        args, record = self.args, self.record
        # A sender that starts before the relays searches for them. The receiver takes as long to start as it does.
        if args.index == SENDER and (absent := self.await_hosts(self.hosts[2:], HOSTS_WAIT_S)):
            print(f"{len(absent)} hosts are absent, such as {self.name(absent[0])}")
        words = [f"--topology={self.job}/topology.json", f"--dir={self.work}/mesh", f"--settings={args.settings}"]
        with self.lab("host", *words, f"--index={self.hosts.index(args.index)}") as (child, sampler):
            while child.poll() is None and time.monotonic() < self.deadline:
                if "nodes are up" in (self.work / "log").read_text():
                    record["up_at"] = time.time()
                    hurry(child.pid)
                    self.stay(child, sampler)
                    record["status"] = 0 if "called_at" in record and child.poll() is None else 2
                    break
                time.sleep(0.2)

    def stay(self, child: subprocess.Popen[bytes], sampler: Sampler) -> None:
        """For as long as the injector's call lasts."""
        args, record = self.args, self.record
        if args.index < LOAD:
            # Without TLS an endpoint answers only to its address.
            sampler.take_endpoint(f"http://{socket.gethostbyname(self.name(args.index))}:{args.port + ADMIN_OFFSET}")
        peers = self.peers() if args.greet else []
        second, call_s = 0, 0
        ends_at = time.monotonic() + SENDER_WAIT_S + args.settle + args.linger
        with socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK) as bell:
            bell.bind((self.name(args.index), args.port - 1))
            while child.poll() is None and (now := time.monotonic()) < min(ends_at, self.deadline):
                # Asking /proc/net/tcp would walk all of the kernel's sockets.
                call_s = call_s + 1 if len(os.listdir(f"/proc/{child.pid}/task")) > IDLE_THREADS else 0
                if call_s >= CALL_S and "called_at" not in record:
                    record["called_at"] = time.time() - CALL_S
                    sampler.take_processes(args.seconds + PRELUDE_S)
                if call_s and "called_at" in record:
                    # A host that is cut off for a while stays for the rest of the load.
                    ends_at = now + args.linger + max(0, record["called_at"] + args.seconds - time.time())
                for peer in peers[second % GREETING_GAP_S :: GREETING_GAP_S]:
                    with contextlib.suppress(OSError):
                        bell.sendto(b".", (peer, args.port - 1))
                with contextlib.suppress(OSError):
                    while bell.recv(1):
                        pass
                second += 1
                time.sleep(1)

    def peers(self) -> list[str]:
        """The addresses of the machines that this one has links to."""

        def machine_of(relay_number: str) -> int:
            return FIRST_RELAYS + int(relay_number) % self.relay_hosts

        own, topology = self.args.index, (self.job / "topology.json").read_text()
        doors = re.findall(r'"(sender|receiver)",\s*"r(\d+)"', topology)
        pairs = [(SENDER if end == "sender" else RECEIVER, machine_of(number)) for end, number in doors]
        peers = {other for pair in pairs for one, other in (pair, pair[::-1]) if one == own}
        # A host has a folder for each of its relays' neighbours.
        peers |= {machine_of(name[1:]) for name in os.listdir(self.work / "mesh") if re.fullmatch(r"r\d+", name)}
        return [socket.gethostbyname(self.name(peer)) for peer in peers - {own}]


def hurry(host: int) -> None:
    """An event that waited for the core behind the relays would come late, and spare them the attack."""
    with contextlib.suppress(OSError):
        for thread in os.listdir(f"/proc/{host}/task"):
            os.setpriority(os.PRIO_PROCESS, int(thread), -10)


def play(args: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for folder in args.data, args.out:
        folder.mkdir(parents=True, exist_ok=True)
    result = args.out / f"{args.tag}.{args.index}.json.xz"
    result.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=args.data) as work:
        machine = Machine(args, Path(work))
        record = machine.record
        machine.draw()
        try:
            machine.conduct() if args.index == LOAD else machine.host()
        finally:
            result.write_bytes(lzma.compress(json.dumps(record, separators=(",", ":")).encode(), preset=2))
    if args.index == LOAD or record["status"]:
        print(*record["log"].splitlines()[-8:], sep="\n")
    return int(record["status"])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    command = commands.add_parser("play", formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    command.set_defaults(run=play)
    command.add_argument("--hosts", required=True, help="each machine's name or address, with {} for its index")
    command.add_argument("--count", type=int, required=True, help="of machines, at least 13")
    command.add_argument("--index", type=int, required=True, help="of this one, from 0")
    command.add_argument("--lab", required=True, help="the scree-lab program")
    command.add_argument("--secret", required=True, help="a file of 32 random bytes, the same on all machines")
    command.add_argument("--data", type=Path, required=True, help="for the nodes' folders, which are removed again")
    command.add_argument("--out", type=Path, required=True, help="gets one file, of some 20 KB on a relay host")
    command.add_argument("--tag", default="run", help="names that file")
    command.add_argument("--seed", type=int, required=True)
    command.add_argument("--seconds", type=int, default=40, help="of load")
    command.add_argument("--rate", type=int, default=40_000, help="messages a second")
    command.add_argument("--relays", type=int, default=200, help="on each machine")
    command.add_argument("--neighbours", type=int, help="as for `scree-lab draw`")
    command.add_argument("--lose-machines", type=int, help="as for `scree-lab draw`")
    command.add_argument("--no-flooders", action="store_true", help="they drop one packet in a million instead")
    command.add_argument("--settings", default="{}", help="the endpoints' mesh settings")
    command.add_argument("--port", type=int, default=7000, help="it uses one below, and three more than --relays above")
    command.add_argument("--settle", type=int, default=50, help="seconds from the sender's start to the injector's")
    command.add_argument("--linger", type=int, default=20, help="seconds without the injector after which a host ends")
    command.add_argument("--limit", type=int, default=520, help="seconds after which it ends whatever happens")
    # It gains the first packet between two machines a wait of up to seconds, where the network closes idle paths. It is
    # off because it costs each host three datagrams a second; turn it on in such a network. See journal/crowded-cores.md.
    command.add_argument("--greet", action="store_true", help="sends each linked machine a datagram every 10 s")
    command = commands.add_parser("sum")
    command.set_defaults(run=lambda args: not sum_up(args.dirs, args.tag, args.tunnel, args.by_second))
    command.add_argument("dirs", type=Path, nargs="+")
    command.add_argument("--tag", default="*", help="of the runs to show")
    command.add_argument("--tunnel", metavar="NAME", help="of the process that carries a machine's traffic, if any")
    command.add_argument("--by-second", action="store_true", help="adds each second of the machines and the sender")
    args = parser.parse_args()
    return int(args.run(args))


if __name__ == "__main__":
    sys.exit(main())
