"""Joins the stamps of all processes into the stages of single messages, which add up to each one's wait.

Where a message's block has several shards, the stages follow the one that completed it.
"""

import bisect
import collections
import pathlib
from collections.abc import Iterator
from typing import NamedTuple

from workloads import Workload

Stages = collections.defaultdict[str, float]


class Stamp(NamedTuple):
    at_ms: float
    words: tuple[str, ...] = ()


class Hop(NamedTuple):
    writer: str
    reader: str
    at_ms: float


class Series:
    """Stamps of one kind, in the order of time. Each search raises a LookupError if it finds none."""

    def __init__(self) -> None:
        self.stamps: list[Stamp] = []
        self.records: list[tuple[int, float]] = []

    def reaching(self, count: int) -> float:
        """When the first word, a count, first got that far."""
        if not self.records:
            for at_ms, words in self.stamps:
                if not self.records or int(words[0]) > self.records[-1][0]:
                    self.records.append((int(words[0]), at_ms))
        return self.records[bisect.bisect_left(self.records, (count, 0))][1]

    def after(self, at_ms: float) -> Stamp:
        return self.stamps[bisect.bisect_left(self.stamps, at_ms, key=lambda stamp: stamp.at_ms)]

    def before(self, at_ms: float) -> Stamp:
        """One of the beginning of time, if there is no other."""
        index = bisect.bisect_right(self.stamps, at_ms, key=lambda stamp: stamp.at_ms)
        return self.stamps[index - 1] if index else Stamp(0)


class Journeys:
    def __init__(self, folder: pathlib.Path, workload: Workload) -> None:
        self.load = workload.load
        self.series = collections.defaultdict[tuple[str, ...], Series](Series)
        self.holds = collections.defaultdict[tuple[str, ...], dict[str, Hop]](dict)
        self.link_ms = collections.defaultdict[tuple[str, str], float](float)
        self.known_ways: dict[tuple[str, ...], Stages] = {}
        for event in (event for event in workload.events if event["do"] == "shape" and event["links"] != "all"):
            for a, b in event["links"]:
                self.link_ms[a, b] = self.link_ms[b, a] = event.get("delay_ms", 0) + event.get("jitter_ms", 0) / 2
        for path in folder.iterdir():
            self.read(end_of(path.name), path.read_text())
        for series in self.series.values():
            series.stamps.sort()

    def read(self, node: str, text: str) -> None:
        for micros, kind, *words in map(str.split, text.splitlines()):
            stamp = Stamp(int(micros) / 1e3, tuple(map(end_of, words)))
            if kind == "hold":
                self.holds[stamp.words[:2]].setdefault(node, Hop(stamp.words[2], node, stamp.at_ms))
                kind = "launch" if stamp.words[0] == node else "arrival"
            self.series[(node, kind, stamp.words[0]) if kind == "volley" else (node, kind)].stamps.append(stamp)

    def follow_all(self) -> Iterator[Stages | None]:
        """The stamped messages that fell due after the warm-up. `None` is one that could not be followed."""
        start_ms = self.series["clients", "start"].stamps[0].at_ms
        for _, (position, *micros) in self.series["clients", "message"].stamps:
            if int(micros[0]) >= self.load["warmup_s"] * 1e6:
                try:
                    yield self.follow(int(position), *(start_ms + int(it) / 1e3 for it in micros))
                except (LookupError, ValueError):
                    yield None

    def follow(self, position: int, due_ms: float, submitted_ms: float, answered_ms: float) -> Stages:
        stages = Stages(float)

        def step(stage: str, until_ms: float) -> float:
            stages[stage] += until_ms - due_ms - sum(stages.values())
            return until_ms

        def sender(kind: str) -> Series:
            return self.series["sender", kind]

        def receiver(kind: str) -> Series:
            return self.series["receiver", kind]

        step("client gathers", submitted_ms)
        step("client to sender", sender("taken").reaching(position))
        step("gather for commit", sender("commit").reaching(position))
        port = sender("port").after(step("commit, sync", sender("sent").reaching(position)))
        step("hand-offs", port.at_ms)
        step("wait for packet", sender("cut").reaching(int(port.words[0])))
        whole_ms = receiver("through").reaching(int(port.words[0]))
        packet = receiver("arrival").before(whole_ms).words[:2]
        step("seal, parity, resend", self.holds[packet]["sender"].at_ms)
        for stage, ms in self.way_there(packet).items():
            stages[stage] += ms
        step("open, decode", whole_ms)
        step("hand-offs", receiver("received").reaching(position))
        step("receiver's queue", receiver("commit").reaching(position))
        status = receiver("status").after(step("its commit, syncs", receiver("committed").reaching(position)))
        step("hand-offs", status.at_ms)
        heard_ms = sender("far_status").reaching(int(status.words[0]))
        bearer = max(sender("ack").before(heard_ms), sender("arrival").before(heard_ms)).words
        way_back = self.way(("sender", *bearer) if len(bearer) == 1 else bearer[:2])
        stages["back: links"] = sum(self.link_ms[hop.writer, hop.reader] for hop in way_back)
        step("back: the rest", heard_ms)
        step("sender's record", sender("saved").reaching(position))
        step("answer", answered_ms)
        return stages

    def way(self, packet: tuple[str, ...]) -> list[Hop]:
        """From its origin to the far end."""
        holds = self.holds[packet]
        hops = [holds["receiver" if packet[0] == "sender" else "sender"]]
        while hops[-1].writer != packet[0]:
            hops.append(holds[hops[-1].writer])
            if len(hops) > len(holds):
                raise LookupError("two incarnations have used this serial")
        return hops[::-1]

    def way_there(self, packet: tuple[str, ...]) -> Stages:
        """Each hop is timed by the last datagrams that came over its link before the packet was whole."""
        if packet not in self.known_ways:
            stages = Stages(float)
            for writer, reader, at_ms in self.way(packet):
                since_ms, volley = self.holds[packet][writer].at_ms, self.series[reader, "volley", writer].before(at_ms)
                if volley.at_ms > since_ms:
                    sent, left, reached, arrived = (int(word) / 1e3 for word in volley.words[1:])
                else:
                    sent, left, reached, arrived = [since_ms] * 2 + [since_ms + self.link_ms[writer, reader]] * 2
                stages["sender's line" if writer == "sender" else "mesh: lines out"] += left - sent
                stages["mesh: links"] += reached - left
                stages["mesh: lines in"] += arrived - reached
                stages["mesh: nodes, repair"] += sent - since_ms + at_ms - arrived
            self.known_ways[packet] = stages
        return self.known_ways[packet]


def end_of(node: str) -> str:
    return node.partition(".")[0]
