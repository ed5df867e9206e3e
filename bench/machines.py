#!/usr/bin/env python3
"""Plays the job of `scree-lab draw` on many machines, and checks every message.

    bench/machines.py play --hosts 'NAME{}' --count N --index I --lab FILE --secret FILE --data DIR --out DIR --seed S
    bench/machines.py sum DIR...

Start `play` on all machines at about the same time, alike but for --index. Machine 0 is the sender and 1 the receiver.
Machine 2 makes the load, injects the faults and checks the stream. The others run relays. Each ends by itself, once the
injector has hung up or at --limit. Then gather the --out folders anywhere below DIR, and `sum` them up.
"""

import argparse
import contextlib
import gzip
import json
import os
import re
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

Record = dict[str, Any]

SENDER, RECEIVER, LOAD, FIRST_RELAYS = range(4)
KEEP_BYTES = 2 << 30
# The most that the lab leaves out of its figures.
WARMUP_S = 10
# One relay host in so many may fail to start.
ABSENT_ONE_IN = 50
# For the relays' hosts, and for the sender's, which starts after them. A run that lacks it must not hold the machines.
HOSTS_WAIT_S, SENDER_WAIT_S = 90, 180
# A host's main thread, its listener, and one for each call. Only the injector's call lasts for this long.
IDLE_THREADS, CALL_S = 2, 5
GREETING_GAP_S = 5
SNAPSHOT_GAP_S = 10
LOG_TAIL_BYTES = 2000


class Machine:
    def __init__(self, args: argparse.Namespace, work: Path) -> None:
        self.args, self.work, self.job = args, work, work / "job"
        self.deadline = time.monotonic() + args.limit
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

    @contextlib.contextmanager
    def lab(self, command: str, *words: str) -> Iterator[subprocess.Popen[bytes]]:
        shared = [f"--hosts={self.work}/hosts", f"--secret={self.args.secret}", f"--keep-bytes={KEEP_BYTES}"]
        with open(self.work / "log", "w") as log:
            child = subprocess.Popen([self.args.lab, command, *shared, *words], stdout=log, stderr=log)
        try:
            yield child
        finally:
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

        until = min(self.deadline, time.monotonic() + seconds)
        with ThreadPoolExecutor(64) as pool:
            while indices and time.monotonic() < until:
                indices = [index for index, absent in zip(indices, pool.map(is_absent, indices), strict=True) if absent]
                time.sleep(0.3)
        return indices

    def conduct(self) -> Record:
        record: Record = {"flooders": self.edit_job(), "seconds": self.args.seconds}
        if self.await_hosts([SENDER], SENDER_WAIT_S):
            return record | {"status": 2, "log": "the sender's host is not up"}
        time.sleep(self.args.settle)
        figures = self.work / "figures.json"
        words = [f"--workload={self.job}", f"--json={figures}", f"--absent-max={self.relay_hosts // ABSENT_ONE_IN}"]
        with self.lab("conduct", *words) as child:
            while child.poll() is None and time.monotonic() < self.deadline:
                if "began_at" not in record and "saved/s" in (self.work / "log").read_text():
                    record["began_at"] = time.time() - 1
                time.sleep(0.2)
        if figures.exists():
            record["figures"] = json.loads(figures.read_text())
            for vitals in record["figures"]["vitals"]:
                del vitals["machines"]
        return record | {"status": child.returncode, "log": (self.work / "log").read_text()}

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

    def host(self) -> Record:
        # A sender that starts before the others searches for them.
        if self.args.index == SENDER and (absent := self.await_hosts(self.hosts[1:], HOSTS_WAIT_S)):
            print(f"{len(absent)} hosts are absent, such as {self.name(absent[0])}")
        words = [f"--topology={self.job}/topology.json", f"--dir={self.work}/mesh", f"--settings={self.args.settings}"]
        with self.lab("host", *words, f"--index={self.hosts.index(self.args.index)}") as child:
            while child.poll() is None and time.monotonic() < self.deadline:
                if "nodes are up" in (self.work / "log").read_text():
                    break
                time.sleep(0.2)
            record = self.watch(child)
        logs = [self.work / "log", *(self.work / "mesh" / end / "log" for end in ("sender", "receiver"))]
        return record | {"log": "".join(log.read_text()[-LOG_TAIL_BYTES:] for log in logs if log.exists())}

    def watch(self, child: subprocess.Popen[bytes]) -> Record:
        """Samples the machine and its processes for as long as the injector's call lasts."""
        # The relays must not wait for the sampling.
        os.nice(10)
        peers = self.peers() if self.args.greet and child.poll() is None else []
        snapshots: list[Record] = []
        second, call_s, was_called = 0, 0, False
        ends_at = time.monotonic() + SENDER_WAIT_S + self.args.settle + self.args.linger
        with socket.socket(type=socket.SOCK_DGRAM) as bell:
            bell.bind((self.name(self.args.index), self.args.port - 1))
            while child.poll() is None and (now := time.monotonic()) < min(ends_at, self.deadline):
                # Asking /proc/net/tcp would walk all of the kernel's sockets.
                call_s = call_s + 1 if len(os.listdir(f"/proc/{child.pid}/task")) > IDLE_THREADS else 0
                if call_s >= (1 if was_called else CALL_S):
                    was_called, ends_at = True, now + self.args.linger
                if was_called and (not snapshots or time.time() - snapshots[-1]["at"] > SNAPSHOT_GAP_S - 0.5):
                    snapshots.append({"at": time.time(), "machine": counters(), "cpu_ms": cpu_ms(child.pid)})
                for peer in peers[second % GREETING_GAP_S :: GREETING_GAP_S]:
                    with contextlib.suppress(OSError):
                        bell.sendto(b".", (peer, self.args.port - 1))
                second += 1
                time.sleep(1)
            status = 0 if was_called and child.poll() is None else 2
        # The rest would only show the stream being read again, and would take room.
        return {"status": status, "snapshots": snapshots[: self.args.seconds // SNAPSHOT_GAP_S + 5]}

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


def counters() -> dict[str, int]:
    """Ticks of the cores that this process may use, and what the network has brought."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row[1:9] for row in map(str.split, Path("/proc/stat").read_text().splitlines()) if row[0] in cores]
    user, nice, system, idle, disk, hard, soft, stolen = (sum(map(int, column)) for column in zip(*rows, strict=True))
    snmp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines()]
    tables = zip(snmp[::2], snmp[1::2], strict=True)
    net = {names[0] + name: value for names, values in tables for name, value in zip(names, values, strict=True)}
    return {
        "busy": user + nice + system + hard + soft,
        "idle": idle + disk,
        "stolen": stolen,
        "datagrams": int(net["Udp:InDatagrams"]),
        "dropped datagrams": int(net["Udp:RcvbufErrors"]),
        "segments": int(net["Tcp:InSegs"]),
    }


def cpu_ms(host: int) -> dict[str, int]:
    """Of the lab's host process, and of each node by name."""
    used = {}
    for path in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            name, rest = path.read_text().split("(", 1)[1].rsplit(")", 1)
            if host in (pid := int(path.parent.name), int(rest.split()[1])):
                ns = sum(int(thread.read_text().split()[0]) for thread in path.parent.glob("task/*/schedstat"))
                used["host" if pid == host else name.split()[-1]] = ns // 1_000_000
    return used


def play(args: argparse.Namespace) -> int:
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    for folder in args.data, args.out:
        folder.mkdir(parents=True, exist_ok=True)
    result = args.out / f"{args.tag}.{args.index}.json.gz"
    result.unlink(missing_ok=True)
    with tempfile.TemporaryDirectory(dir=args.data) as work:
        machine = Machine(args, Path(work))
        machine.draw()
        record = machine.conduct() if args.index == LOAD else machine.host()
    result.write_bytes(gzip.compress(json.dumps(record | {"index": args.index}).encode()))
    if args.index == LOAD or record["status"]:
        print(*record["log"].splitlines()[-8:], sep="\n")
    return 2 if record["status"] < 0 else int(record["status"])


def sum_up(args: argparse.Namespace) -> int:
    runs: dict[str, dict[int, Record]] = {}
    for path in sorted(path for top in args.dirs for path in top.rglob(f"{args.tag}.[0-9]*.json.gz")):
        record = json.loads(gzip.decompress(path.read_bytes()))
        runs.setdefault(path.name.rsplit(".", 3)[0], {})[record["index"]] = record
    all_held = bool(runs)
    for tag, records in sorted(runs.items()):
        load = records.pop(LOAD, {})
        if "figures" not in load:
            print(f"{tag}: NOT FINISHED", *load.get("log", "").splitlines()[-60:], sep="\n  ")
        else:
            print(f"{tag}:", *stream_lines(load["figures"], load["seconds"]), *cpu_lines(load, records), sep="\n  ")
        all_held &= load.get("status") == 0
    return 0 if all_held else 1


def stream_lines(figures: Record, load_s: int) -> Iterator[str]:
    broken = ", ".join(violation["check"] for violation in figures["violations"])
    yield (
        "{saved_per_s:.0f} saved a second, p50 {wait_p50_ms:.0f} ms, p99 {wait_p99_ms:.0f} ms, longest gap "
        "{longest_gap_s:.2f} s, {link_payload_per_delivered_byte:.1f} crossings, drained in {drain_s:.1f} s"
    ).format_map(figures)
    yield f"BROKEN: {broken}" if broken else f"all {figures['messages_output']} messages checked, and no promise broken"
    seconds = [second for second in figures["seconds"] if second["at_s"] < load_s + 1]
    yield "thousands saved by second: " + " ".join(f"{it['saved_per_s'] / 1000:.1f}" for it in seconds)
    yield "p99 by second: " + " ".join(f"{max(it['wait_p99_ms'], 1000 * it['behind_s']):.0f}" for it in seconds)
    absent = max(len(second["out_of_touch"]) for second in seconds)
    yield f"the injector lagged by up to {figures['fault_lag_max_s']:.2f} s; up to {absent} hosts were out of touch"


def cpu_lines(load: Record, hosts: dict[int, Record]) -> Iterator[str]:
    """Over the measured part of the load, by the machines' wall clocks."""
    began_at, flooders = load["began_at"], int(load["flooders"], 16)
    since, until = began_at + min(WARMUP_S, load["seconds"] - 2 * SNAPSHOT_GAP_S), began_at + load["seconds"]
    columns: dict[str, list[float]] = {}
    for index, host in sorted(hosts.items()):
        if len(within := [it for it in host["snapshots"] if since <= it["at"] <= until]) < 2:
            continue
        first, last = within[0], within[-1]
        rates = {name: growth(first, last, "machine", [name]) for name in first["machine"]}
        ticks = rates["busy"] + rates.pop("idle") + rates["stolen"]
        rates |= {name: 100 * rates.pop(name.removesuffix(" %")) / ticks for name in ("busy %", "stolen %")}
        nodes = first["cpu_ms"].keys() & last["cpu_ms"].keys() - {"host"}
        if index < FIRST_RELAYS:
            cores, end = growth(first, last, "cpu_ms", nodes) / 1000, "sender" if index == SENDER else "receiver"
            yield f"the {end} took {cores:.1f} cores; {rates['stolen %']:.0f}% of its machine was stolen"
            continue
        floods = {relay for relay in nodes if re.fullmatch(r"r\d+", relay) and flooders >> int(relay[1:]) & 1}
        for name, names in ("flooders", floods), ("other relays", nodes - floods), ("lab", {"host"}):
            rates[f"{name} %"] = growth(first, last, "cpu_ms", names) / 10
        for name, rate in rates.items():
            columns.setdefault(name, []).append(rate)
    cells = (f"{name} {statistics.median(rates):.0f}/{max(rates):.0f}" for name, rates in columns.items())
    yield f"{len(columns.get('busy %', []))} relay hosts, median/most, counts a second: " + ", ".join(cells)


def growth(first: Record, last: Record, table: str, names: Iterable[str]) -> float:
    """Of these entries together, in a second."""
    return float(sum(last[table][name] - first[table][name] for name in names) / (last["at"] - first["at"]))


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
    command.add_argument("--out", type=Path, required=True, help="gets one file, of a few KB on a relay host")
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
    command.add_argument("--linger", type=int, default=10, help="seconds without the injector after which a host ends")
    command.add_argument("--limit", type=int, default=520, help="seconds after which it ends whatever happens")
    # It gains the first packet between two machines a wait of up to seconds, where the network closes idle paths. It is
    # off because it costs each host six datagrams a second; turn it on in such a network. See journal/crowded-cores.md.
    command.add_argument("--greet", action="store_true", help="sends each linked machine a datagram every 5 s")
    command = commands.add_parser("sum")
    command.set_defaults(run=sum_up)
    command.add_argument("dirs", type=Path, nargs="+")
    command.add_argument("--tag", default="*", help="of the runs to show")
    args = parser.parse_args()
    return int(args.run(args))


if __name__ == "__main__":
    sys.exit(main())
