"""What the kernel and an endpoint say of one machine, for `machines.py`."""

import contextlib
import functools
import json
import os
import threading
import time
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

Record = dict[str, Any]

PROC = Path("/proc")
# A process or thread has these counts, in this order. All but the last are in ms.
USER, KERNEL, RAN, QUEUED, WAKE_UPS = range(5)
MS_PER_TICK = 1000 // os.sysconf("SC_CLK_TCK")
PROCESSES_GAP_S = 10
# The kernel seldom accounts for the time on a disk, so an endpoint's threads are caught at it.
GLANCES_PER_S = 20


class Sampler:
    """Each table has a thread of its own, whose failure costs only that table."""

    def __init__(self, lab: int) -> None:
        self.lab = lab
        self.tables: dict[str, list[Record]] = {}
        # The latest of each table.
        self.failures: dict[str, str] = {}
        self.ended = threading.Event()

    def take(self, table: str, gap_s: float, sample: Callable[[], Record], rows_max: int = 600) -> None:
        rows = self.tables.setdefault(table, [])

        def keep_taking() -> None:
            # The relays must not wait for it.
            os.nice(10)
            while len(rows) < rows_max and not self.ended.is_set():
                began = time.time()
                try:
                    row = sample()
                    rows.append({"at": round(time.time(), 2)} | row)
                except (OSError, ValueError) as failure:
                    self.failures[table] = repr(failure)
                self.ended.wait(began + gap_s - time.time())

        threading.Thread(target=keep_taking, daemon=True).start()

    def take_machine(self) -> None:
        self.take("machine", 1, machine)

    def take_processes(self, seconds: int) -> None:
        self.take("processes", PROCESSES_GAP_S, lambda: processes(self.lab), seconds // PROCESSES_GAP_S)

    def take_endpoint(self, admin: str) -> None:
        for path in PROC.glob("[0-9]*"):
            with contextlib.suppress(OSError, IndexError):
                if int(stat(path)[1][1]) == self.lab:
                    self.take("threads", 1, functools.partial(threads, path))
        self.take("metrics", 1, lambda: metrics(admin))

    def end(self) -> dict[str, list[Record]]:
        self.ended.set()
        return {table: list(rows) for table, rows in self.tables.items()}


def machine() -> Record:
    """Times in ms, of the cores that this process may use, and what the network has brought."""
    cores = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [row[1:9] for row in map(str.split, (PROC / "stat").read_text().splitlines()) if row[0] in cores]
    user, nice, system, idle, disk, hard, soft, stolen = (sum(map(int, column)) for column in zip(*rows, strict=True))
    ticks = {"user": user + nice, "kernel": system + hard + soft, "disk": disk, "stolen": stolen, "idle": idle}
    snmp = [line.split() for line in (PROC / "net/snmp").read_text().splitlines()]
    tables = zip(snmp[::2], snmp[1::2], strict=True)
    net = {names[0] + name: value for names, values in tables for name, value in zip(names, values, strict=True)}
    contended_us = 0
    with contextlib.suppress(OSError):
        contended_us = int((PROC / "pressure/cpu").read_text().split()[4].removeprefix("total="))
    return {name: count * MS_PER_TICK for name, count in ticks.items()} | {
        "contended": contended_us // 1000,
        "datagrams": int(net["Udp:InDatagrams"]),
        "dropped datagrams": int(net["Udp:RcvbufErrors"]),
        "segments": int(net["Tcp:InSegs"]),
    }


def processes(lab: int) -> Record:
    """The lab's process, its nodes by their names, and all other programs that have ever been busy."""
    tables: Record = {"nodes": {}, "others": {}}
    for path in PROC.glob("[0-9]*"):
        with contextlib.suppress(OSError, IndexError):
            name, fields = stat(path)
            is_node = int(fields[1]) == lab
            name = name.split()[-1] if is_node else "lab" if int(path.name) == lab else name.split("/")[0]
            table, used = tables["nodes" if is_node else "others"], counts(fields, list((path / "task").iterdir()))
            if is_node or used[RAN] > 20:
                table[name] = added(used, table.get(name))
    return tables


def threads(process: Path) -> Record:
    """Takes nearly a second, in which it also notes the longest that the machine kept this thread from running."""
    on_disk: Counter[str] = Counter()
    stats: dict[str, tuple[Path, list[str]]] = {}
    stall_s = 0.0
    for _ in range(GLANCES_PER_S):
        due = time.monotonic() + 0.8 / GLANCES_PER_S
        time.sleep(0.8 / GLANCES_PER_S)
        stall_s, stats = max(stall_s, time.monotonic() - due), {}
        for task in (process / "task").iterdir():
            with contextlib.suppress(OSError, IndexError):
                name, fields = stat(task)
                name = f"{'main' if task.name == process.name else name} {task.name}"
                stats[name] = task, fields
                on_disk[name] += fields[0] == "D"
    used = {name: counts(fields, [task]) for name, (task, fields) in stats.items()}
    return {"threads": used, "on disk": dict(+on_disk), "stall ms": round(1000 * stall_s)}


def metrics(admin: str) -> Record:
    def get(path: str) -> str:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(admin + path, timeout=3) as answer:
            return str(answer.read().decode())

    samples = (line.rsplit(" ", 1) for line in get("/metrics").splitlines() if line.startswith("scree_"))
    series = {name.removeprefix("scree_"): float(f"{float(value):.9g}") for name, value in samples}
    return {"metrics": series, "routing": json.loads(get("/status")).get("routing")}


def stat(path: Path) -> tuple[str, list[str]]:
    """The name, and the fields from the state on."""
    head, _, tail = (path / "stat").read_text().rpartition(")")
    return head.partition("(")[2], tail.split()


def counts(fields: list[str], tasks: list[Path]) -> list[int]:
    ran_ns, queued_ns, wake_ups = 0, 0, 0
    for task in tasks:
        with contextlib.suppress(OSError, ValueError):
            more = [int(word) for word in (task / "schedstat").read_text().split()]
            ran_ns, queued_ns, wake_ups = added(more, [ran_ns, queued_ns, wake_ups])
    return [int(fields[11]) * MS_PER_TICK, int(fields[12]) * MS_PER_TICK, ran_ns // 10**6, queued_ns // 10**6, wake_ups]


def added(counts: list[int], others: list[int] | None) -> list[int]:
    return [count + other for count, other in zip(counts, others, strict=True)] if others else counts
