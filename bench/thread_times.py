"""Measures what the threads of a running mesh spend their time on, for bench/threads and bench/stages."""

import collections
import contextlib
import dataclasses
import os
import pathlib
import random
import re
import subprocess
import sys
import time
from collections.abc import Iterable
from typing import NamedTuple

PROC = pathlib.Path("/proc")
SAMPLE_GAP_S = 0.004
SAMPLED_RELAYS = 4


class Thread(NamedTuple):
    node: str
    name: str
    folder: pathlib.Path

    @property
    def is_relay(self) -> bool:
        return re.fullmatch(r"r\d+", self.node) is not None


class Reading(NamedTuple):
    at_s: float
    ran_s: float
    queued_s: float
    wake_ups: int
    user_ticks: int
    kernel_ticks: int


@dataclasses.dataclass
class Use:
    """Of so many threads together. All but the wake-ups are in seconds a second."""

    threads: int = 0
    cores: float = 0
    in_kernel: float = 0
    on_disk: float = 0
    waiting_for_core: float = 0
    wake_ups_per_s: float = 0

    def __add__(self, other: "Use") -> "Use":
        return Use(*map(sum, zip(dataclasses.astuple(self), dataclasses.astuple(other))))


def nodes_under(root: int) -> dict[int, str]:
    parents, names = {}, {}
    for path in PROC.glob("[0-9]*"):
        with contextlib.suppress(OSError):
            head, _, tail = (path / "stat").read_text().rpartition(")")
            parents[int(path.name)], names[int(path.name)] = int(tail.split()[1]), head.partition("(")[2]

    def descends(pid: int) -> bool:
        return pid == root or (pid in parents and descends(parents[pid]))

    return {pid: name.split()[1] for pid, name in names.items() if name.startswith("scree ") and descends(pid)}


def threads_under(root: int) -> list[Thread]:
    threads = []
    for pid, node in nodes_under(root).items():
        with contextlib.suppress(OSError):
            for task in (PROC / str(pid) / "task").iterdir():
                name = "mesh" if task.name == str(pid) else (task / "comm").read_text().strip()
                threads.append(Thread(node, name, task))
    return threads


def await_sender(command: subprocess.Popen[bytes]) -> None:
    while not any(node.startswith("sender") for node in nodes_under(command.pid).values()):
        if command.poll() is not None:
            sys.exit("the command started no sender")
        time.sleep(0.2)


def status(thread: Thread) -> list[str]:
    """The fields of proc_pid_stat(5) from the state on."""
    descriptor = os.open(f"{thread.folder}/stat", os.O_RDONLY)
    try:
        return os.read(descriptor, 1024).decode().rpartition(")")[2].split()
    finally:
        os.close(descriptor)


def read(threads: Iterable[Thread]) -> dict[Thread, Reading]:
    readings = {}
    for thread in threads:
        with contextlib.suppress(OSError):
            ran_ns, queued_ns, wake_ups = map(int, (thread.folder / "schedstat").read_text().split())
            user, kernel = map(int, status(thread)[11:13])
            readings[thread] = Reading(time.monotonic(), ran_ns / 1e9, queued_ns / 1e9, wake_ups, user, kernel)
    return readings


def sample_disk_waits(threads: list[Thread], seconds: float) -> dict[Thread, float]:
    """The share of looks that find each in an uninterruptible sleep. The kernel keeps no such sum by default."""
    ends, relays = ([thread for thread in threads if thread.is_relay == is_relay] for is_relay in (False, True))
    looks, waits = collections.Counter[Thread](), collections.Counter[Thread]()
    until = time.monotonic() + seconds
    while time.monotonic() < until:
        for thread in ends + random.sample(relays, min(len(relays), SAMPLED_RELAYS)):
            with contextlib.suppress(OSError):
                waits[thread] += status(thread)[0] == "D"
                looks[thread] += 1
        time.sleep(random.uniform(0, 2 * SAMPLE_GAP_S))
    return {thread: waits[thread] / count for thread, count in looks.items()}


def measure(root: int, seconds: float) -> dict[Thread, Use]:
    threads = threads_under(root)
    before = read(threads)
    on_disk, uses = sample_disk_waits(threads, seconds), {}
    for thread, last in read(before).items():
        span_s, ran_s, queued_s, wake_ups, user, kernel = (b - a for a, b in zip(before[thread], last))
        cores = ran_s / span_s
        in_kernel = cores * kernel / max(user + kernel, 1)
        uses[thread] = Use(1, cores, in_kernel, on_disk.get(thread, 0), queued_s / span_s, wake_ups / span_s)
    return uses


def by_kind(uses: dict[Thread, Use]) -> dict[str, Use]:
    """A relay is `busy` from 2% of a core, and `light` from 0.2%."""
    kinds = collections.defaultdict[str, Use](Use)
    for thread, use in uses.items():
        load = "busy" if use.cores > 0.02 else "light" if use.cores > 0.002 else "idle"
        node = "relay" if thread.is_relay else thread.node.partition(".")[0]
        kinds[f"{node}/{load if thread.is_relay and thread.name == 'mesh' else thread.name}"] += use
    return dict(sorted(kinds.items()))
