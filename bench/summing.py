"""Says where the time of a run of `machines.py` went. Machines are compared by their wall clocks."""

import itertools
import json
import lzma
import math
import statistics
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

from sampling import GLANCES_PER_S, KERNEL, PROCESSES_GAP_S, QUEUED, RAN, USER, WAKE_UPS, Record

SENDER, RECEIVER, LOAD, FIRST_RELAYS = range(4)
ROLES = {SENDER: "sender", RECEIVER: "receiver", LOAD: "load"}
# The most that the lab leaves out of its figures.
WARMUP_S = 10
# These add up to all of a machine's time.
TIMES = ["user", "kernel", "disk", "stolen", "idle"]
# A host carries the stream if it is on a route in use for this share of the seconds.
CARRYING_MIN = 0.25
# Of a core, in %. A thread that takes less is left out.
LISTED_MIN = 1
WORST_LISTED, PROGRAMS_LISTED = 5, 6


def sum_up(tops: list[Path], pattern: str, tunnel: str | None, has_seconds: bool) -> bool:
    """Returns whether all runs ended, with every promise kept."""
    runs: dict[str, dict[int, Record]] = {}
    for path in sorted(path for top in tops for path in top.rglob(f"{pattern}.[0-9]*.json.xz")):
        record = json.loads(lzma.decompress(path.read_bytes()))
        runs.setdefault(path.name.rsplit(".", 3)[0], {})[record["index"]] = record
    for tag, records in sorted(runs.items()):
        load = records.get(LOAD, {})
        print(f"## {tag}\n")
        if "figures" in load:
            print(*stream_lines(load["figures"], load["seconds"]), sep="\n")
        else:
            print("NOT FINISHED", *load.get("log", "").splitlines()[-100:], sep="\n    ")
        failed = [index for index, record in records.items() if record["status"] and index != LOAD]
        print(f"{len(records)} machines left a record, and {len(failed)} hosts failed: {failed[:20]}")
        gaps = Counter(gap for record in records.values() for gap in record.get("unsampled", {}).items())
        for (table, failure), count in gaps.most_common(WORST_LISTED):
            print(f"on {count} machines a sample of {table} failed: {failure}")
        if "began_at" in load:
            run = Run(records, tunnel)
            parts = [run.phases(), run.relay_hosts(), run.worst_hosts(), run.ends()] + [run.seconds()] * has_seconds
            for part in parts:
                print("", *part, sep="\n")
    return bool(runs) and all(records.get(LOAD, {}).get("status") == 0 for records in runs.values())


def stream_lines(figures: Record, load_s: int) -> Iterator[str]:
    broken = ", ".join(violation["check"] for violation in figures["violations"])
    yield (
        "{saved_per_s:.0f} saved a second, p50 {wait_p50_ms:.0f} ms, p99 {wait_p99_ms:.0f} ms, longest gap "
        "{longest_gap_s:.2f} s, {link_payload_per_delivered_byte:.1f} crossings, drained in {drain_s:.1f} s"
    ).format_map(figures)
    yield f"BROKEN: {broken}" if broken else f"all {figures['messages_output']} messages checked, and no promise broken"
    seconds = [second for second in figures["seconds"] if second["at_s"] < load_s + 1]
    yield "thousands saved by second: " + " ".join(f"{it['saved_per_s'] / 1000:.1f}" for it in seconds)
    yield "p50 by second: " + " ".join(f"{it['wait_p50_ms']:.0f}" for it in seconds)
    yield "p99 by second: " + " ".join(f"{max(it['wait_p99_ms'], 1000 * it['behind_s']):.0f}" for it in seconds)
    absent = max(len(second["out_of_touch"]) for second in seconds)
    yield f"the injector lagged by up to {figures['fault_lag_max_s']:.2f} s; up to {absent} hosts were out of touch"
    if lags := figures.get("fault_lags_by_machine_ms"):
        hunter = f"the hunter took up to {figures['hunter_lag_max_s']:.2f} s"
        yield f"a host's longest lag, median / 90% / worst: {spread(lags)} ms; {hunter}"


class Run:
    def __init__(self, records: dict[int, Record], tunnel: str | None) -> None:
        self.records, self.load, self.tunnel = records, records[LOAD], tunnel
        self.began_at, self.ended_at = self.load["began_at"], self.load["began_at"] + self.load["seconds"]
        self.since = self.began_at + max(0, min(WARMUP_S, self.load["seconds"] - 2 * PROCESSES_GAP_S))
        self.progress: list[Record] = self.load.get("figures", {}).get("seconds", [])
        self.flooders = int(self.load["flooders"], 16)
        self.hosts = {index: record for index, record in records.items() if index >= FIRST_RELAYS}
        self.profiles = {index: profile for index in self.hosts if (profile := self.profile(index))}

    def phases(self) -> Iterator[str]:
        zero, hosts = min(record["started_at"] for record in self.records.values()), self.hosts.values()
        last_carried = {index: self.began_at + second["at_s"] for second in self.progress for index in carriers(second)}
        phases = {
            "the command has arrived": [host["started_at"] for host in hosts],
            "the mesh is drawn": [host["drawn_at"] for host in hosts],
            "start: the relays listen": [host["up_at"] for host in hosts if "up_at" in host],
            "links up: the core is no longer half busy": [calmed_at(host) for host in hosts if "called_at" in host],
            "the injector has called": [host["called_at"] for host in hosts if "called_at" in host],
            "run and drain: it has carried its last": list(last_carried.values()),
        }
        yield from heading("phase of the relay hosts, s from the first command", "hosts", "half", "90%", "all")
        for phase, times in phases.items():
            yield row(phase, len(times), *(f"{at - zero:.1f}" for at in quantiles(times)))
        ends = [(ROLES[end], self.records.get(end, {}).get("up_at", math.nan) - zero) for end in (SENDER, RECEIVER)]
        yield "\n" + ", ".join(f"the {end} was up at {at:.1f} s" for end, at in ends)
        yield f"the load lasted from {self.began_at - zero:.1f} to {self.ended_at - zero:.1f} s"
        times = [0, *(second["at_s"] for second in self.progress)]
        counts = (it["saved_per_s"] * (it["at_s"] - since) for it, since in zip(self.progress, times, strict=False))
        if saved := list(itertools.accumulate(counts)):
            half, most = (times[1 + sum(count < share * saved[-1] for count in saved)] for share in (0.5, 0.9))
            last = self.load["seconds"] + self.load["figures"]["drain_s"]
            yield f"half of the messages were saved by {half:.0f} s of it, 90% by {most:.0f} s and all by {last:.1f} s"

    def relay_hosts(self) -> Iterator[str]:
        busy = [profile for profile in self.profiles.values() if profile["carrying % of seconds"] >= 100 * CARRYING_MIN]
        rest = [profile for profile in self.profiles.values() if profile["carrying % of seconds"] < 100 * CARRYING_MIN]
        yield from heading("relay hosts: median / 90% / worst", f"{len(busy)} that carry", f"{len(rest)} others")
        programs: Counter[str] = Counter()
        for profile in self.profiles.values():
            programs.update({name: share for name, share in profile.items() if name.startswith("the program")})
        names = [name for profile in (busy + rest)[:1] for name in profile if name not in programs]
        for name in names + [name for name, _ in programs.most_common(PROGRAMS_LISTED)]:
            yield row(name, *(spread([profile.get(name, 0) for profile in kind]) for kind in (busy, rest)))

    def worst_hosts(self) -> Iterator[str]:
        """The tenth that was least idle, each by what takes it furthest beyond the median host."""

        def costs(profile: Record) -> dict[str, float]:
            slowness = profile["processor's slowness %"] / 100
            busy, flooders = 100 - profile["idle %"] - profile["stolen %"], profile["flooders %"]
            speed = {"a slower processor": busy - busy / slowness, "stolen time": profile["stolen %"]}
            return speed | {"flooders": flooders / slowness, "more work": (busy - flooders) / slowness}

        def cause(profile: Record) -> str:
            return max(usual, key=lambda name: costs(profile)[name] - usual[name])

        if not (all_costs := [costs(profile) for profile in self.profiles.values()]):
            return
        usual = {name: statistics.median(it[name] for it in all_costs) for name in all_costs[0]}
        worst = sorted(self.profiles.items(), key=lambda it: it[1]["idle %"])[: max(WORST_LISTED, len(all_costs) // 10)]
        causes = Counter(cause(profile) for _, profile in worst).most_common()
        yield f"the {len(worst)} least idle hosts, by cause: " + ", ".join(f"{n} {name}" for name, n in causes) + "\n"
        names = [
            "idle %",
            "stolen %",
            "processor's slowness %",
            "flooders %",
            "other relays %",
            "carrying % of seconds",
        ]
        yield from heading("host", "cause", *names, "processor")
        for index, profile in worst[:WORST_LISTED]:
            yield row(index, cause(profile), *(profile[name] for name in names), self.hosts[index]["processor"])

    def ends(self) -> Iterator[str]:
        names = [*TIMES, "tunnel"]
        yield from heading("machine, in % of one core", "cores", *names, "longest stall a second, ms", "processor")
        for index, role in ROLES.items():
            if (record := self.records.get(index)) and (rates := self.rates(record, "machine")):
                shares = [rates[name] / 10 for name in TIMES] + [
                    self.programs(record).get(self.tunnel, [0] * 5)[RAN] / 10
                ]
                stalls = spread([it["stall ms"] for it in self.within(record, "threads")])
                yield row(role, sum(shares[:-1]) / 100, *shares, stalls, record["processor"])
        yield ""
        names = ["computing", "in the kernel", "on disk", "stolen, by its share", "waiting for a core", "idle"]
        yield from heading("thread, in % of its time", *names, "wake-ups a second")
        for index in SENDER, RECEIVER:
            yield from self.threads(ROLES[index], self.records.get(index, {}))

    def threads(self, end: str, record: Record) -> Iterator[str]:
        rows, machine = self.within(record, "threads"), self.rates(record, "machine")
        for name, rates in growths(rows, "threads").items() if machine else []:
            ran, queued = rates[RAN] / 10, rates[QUEUED] / 10
            disk = 100 * sum(it["on disk"].get(name, 0) for it in rows) / (GLANCES_PER_S * len(rows))
            user = ran * rates[USER] / max(rates[USER] + rates[KERNEL], 1e-9)
            stolen = min(
                ran * machine["stolen"] / (machine["user"] + machine["kernel"]), max(0, 100 - ran - queued - disk)
            )
            if ran + disk >= LISTED_MIN:
                idle = max(0, 100 - ran - queued - disk - stolen)
                yield row(
                    f"{end}: {name.rsplit(' ', 1)[0]}", user, ran - user, disk, stolen, queued, idle, rates[WAKE_UPS]
                )

    def seconds(self) -> Iterator[str]:
        """Each second of the machines, and of the sender's metrics that changed. Counters are given as rates."""
        sender, columns = self.records.get(SENDER, {}), {}
        times = [self.began_at + second for second in range(self.load["seconds"] + 1)]

        def spans(record: Record, table: str) -> Iterator[list[Record]]:
            rows = record.get(table) or []
            nearest = [min(rows, key=lambda it: abs(it["at"] - at)) for at in times] if rows else []
            return map(list, itertools.pairwise(nearest))

        for index, role in ROLES.items():
            record = self.records.get(index, {})
            columns[f"{role}: stolen % of one core"] = [rate(it, "stolen") / 10 for it in spans(record, "machine")]
            columns[f"{role}: longest stall, ms"] = [it[1]["stall ms"] for it in spans(record, "threads")]
        idle = ([rate(it, "idle") / 10 for it in spans(host, "machine") if it] for host in self.hosts.values())
        by_second = [sorted(shares) for shares in zip(*filter(None, idle), strict=True)]
        columns["median relay host: idle %"] = [shares[len(shares) // 2] for shares in by_second]
        columns["relay hosts under 10% idle"] = [sum(share < 10 for share in shares) for shares in by_second]
        samples = [[{"at": it["at"]} | it["metrics"] for it in span] for span in spans(sender, "metrics")]
        for name in {name: 0 for _, last in samples for name in last if name != "at" and "wait_seconds" not in name}:
            if len({str(last.get(name)) for _, last in samples}) > 1:
                is_counter = "_total" in name or "_position" in name
                columns[name] = [rate(it, name) if is_counter else it[1].get(name, 0) for it in samples]
        yield "by second, with the sender's metrics:"
        yield from (f"    {name}: " + " ".join(map(number, values)) for name, values in columns.items() if values)
        layers = [(it[1]["routing"] or {}).get("layer") for it in spans(sender, "metrics")]
        yield "    layer: " + ", ".join(f"{layer} for {len(list(run))} s" for layer, run in itertools.groupby(layers))

    def profile(self, index: int) -> Record | None:
        host = self.hosts[index]
        rates, nodes = self.rates(host, "machine"), growths(self.within(host, "processes"), "nodes")
        if not rates or not nodes:
            return None
        total, programs = sum(rates[name] for name in TIMES), self.programs(host)
        tunnel = programs.get(self.tunnel, [0.0] * 5)
        floods = sum(counts[RAN] for relay, counts in nodes.items() if self.flooders >> int(relay[1:]) & 1)
        top = max(
            (it for relay, it in nodes.items() if not self.flooders >> int(relay[1:]) & 1), key=lambda it: it[RAN]
        )
        measured = [it for it in self.progress if self.since < self.began_at + it["at_s"] < self.ended_at + 1]
        shares = {
            "computing": rates["user"] - tunnel[USER],
            "sending: the kernel": rates["kernel"] - tunnel[KERNEL],
            "sending: the tunnel": tunnel[USER] + tunnel[KERNEL],
            "on disk": rates["disk"],
            "stolen": rates["stolen"],
            "idle": rates["idle"],
        }
        return {f"{name} %": 100 * ms / total for name, ms in shares.items()} | {
            "somebody waits for the core, % of the time": rates["contended"] / 10,
            "a relay's wait for the core, ms a wake-up": ratio(nodes.values(), QUEUED, WAKE_UPS),
            "that of the busiest, flooders apart": ratio([top], QUEUED, WAKE_UPS),
            "flooders %": floods / 10,
            "other relays %": (sum(counts[RAN] for counts in nodes.values()) - floods) / 10,
            "the busiest of those %": top[RAN] / 10,
            "the relays' wake-ups a second": sum(counts[WAKE_UPS] for counts in nodes.values()),
            **{f"{name} a second": rates[name] for name in ("datagrams", "dropped datagrams", "segments")},
            "carrying % of seconds": 100 * sum(index in carriers(it) for it in measured) / max(1, len(measured)),
            "processor's slowness %": 100
            * host["draw_s"]
            / statistics.median(it["draw_s"] for it in self.hosts.values()),
            **{f"the program {name} %": counts[RAN] / 10 for name, counts in programs.items()},
        }

    def programs(self, record: Record) -> dict[str | None, list[float]]:
        return {name: counts for name, counts in growths(self.within(record, "processes"), "others").items()}

    def rates(self, record: Record, table: str) -> dict[str, float]:
        rows = self.within(record, table)
        return {name: rate(rows, name) for name in rows[0]} if len(rows) > 1 else {}

    def within(self, record: Record, table: str) -> list[Record]:
        """The measured part of the load."""
        return [it for it in record.get(table, []) if self.since - 0.5 <= it["at"] <= self.ended_at + 0.5]


def carriers(second: Record) -> list[int]:
    """The lab's list of hosts leaves out the load's machine."""
    return [place + 1 for place in second["machines_in_use"]]


def calmed_at(host: Record) -> float:
    spans = (list(span) for span in itertools.pairwise(host["machine"]) if span[1]["at"] < host["called_at"])
    busy = (span[1]["at"] for span in spans if rate(span, "idle") < sum(rate(span, name) for name in TIMES) / 2)
    return float(max([host["up_at"], *busy]))


def rate(rows: list[Record], name: str) -> float:
    """From the first row to the last, in a second."""
    return float(rows[-1].get(name, 0) - rows[0].get(name, 0)) / float(rows[-1]["at"] - rows[0]["at"] or math.inf)


def growths(rows: list[Record], table: str) -> dict[str, list[float]]:
    """Likewise for the counts of each process or thread that is in both."""
    if len(rows) < 2:
        return {}
    first, last, span_s = rows[0][table], rows[-1][table], rows[-1]["at"] - rows[0]["at"]
    names = (name for name in first if name in last)
    return {name: [(b - a) / span_s for a, b in zip(first[name], last[name], strict=True)] for name in names}


def ratio(counts: Iterable[list[float]], part: int, whole: int) -> float:
    sums = [sum(column) for column in zip(*counts, strict=True)]
    return sums[part] / (sums[whole] or math.inf)


def quantiles(values: list[float]) -> list[float]:
    ordered = sorted(values) or [math.nan]
    return [ordered[math.ceil(share * len(ordered)) - 1] for share in (0.5, 0.9, 1)]


def spread(values: list[float]) -> str:
    return " / ".join(map(number, quantiles(values))) if values else "-"


def number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 10 else f"{value:.2g}"


def heading(*cells: str) -> list[str]:
    return [row(*cells), "|---" * len(cells) + "|"]


def row(*cells: object) -> str:
    return "| " + " | ".join(number(cell) if isinstance(cell, float) else str(cell) for cell in cells) + " |"
