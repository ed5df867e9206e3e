"""Joins the stamps of all processes into the stages of single messages, which add up to each one's wait.

Where a message's block has several shards, the stages follow the one that completed it. Across a restart or a
failover they follow its last try, and the time lost goes to the first stage that was done again.
"""

import bisect
import collections
import functools
import pathlib
from collections.abc import Iterator
from typing import NamedTuple

from workloads import Workload

Stages = collections.defaultdict[str, float]


class Stamp(NamedTuple):
    at_ms: float
    words: tuple[str, ...]

    @property
    def number(self) -> int:
        return int(self.words[0])


class Hop(NamedTuple):
    writer: str
    reader: str
    since_ms: float
    at_ms: float


class Series(list[Stamp]):
    """Stamps of one kind, in the order of time. Each search raises a LookupError if it finds none."""

    @functools.cached_property
    def runs(self) -> list[list[Stamp]]:
        """In each, the count rises."""
        runs: list[list[Stamp]] = []
        for stamp in (stamp for stamp in self if stamp.number):
            if not runs or stamp.number < runs[-1][-1].number:
                runs.append([])
            runs[-1].append(stamp)
        return runs

    def reaching(self, count: int, until_ms: float) -> float:
        """When the count last rose that far."""
        for run in reversed(self.runs):
            if run[0].at_ms <= until_ms and run[-1].number >= count:
                at_ms = run[bisect.bisect_left(run, count, key=lambda stamp: stamp.number)].at_ms
                if at_ms <= until_ms:
                    return at_ms
        raise LookupError

    def after(self, at_ms: float, count_min: int = 0) -> Stamp:
        index = bisect.bisect_left(self, at_ms, key=lambda stamp: stamp.at_ms)
        while self[index].number < count_min:
            index += 1
        return self[index]

    def before(self, at_ms: float) -> Stamp:
        """One without words from the beginning of time, if there is no other."""
        index = bisect.bisect_right(self, at_ms, key=lambda stamp: stamp.at_ms)
        return self[index - 1] if index else Stamp(0, ())


class Journeys:
    def __init__(self, folder: pathlib.Path, workload: Workload) -> None:
        self.load = workload.load
        # By the node, the kind, and for some kinds the first words.
        self.series = collections.defaultdict[tuple[str, ...], Series](Series)
        self.link_ms = collections.defaultdict[tuple[str, str], float](float)
        self.crossings: dict[tuple[float, float], Stages] = {}
        for event in (event for event in workload.events if event["do"] == "shape" and event["links"] != "all"):
            for a, b in event["links"]:
                self.link_ms[a, b] = self.link_ms[b, a] = event.get("delay_ms", 0) + event.get("jitter_ms", 0) / 2
        for path in folder.iterdir():
            self.read(end_of(path.name), path.read_text())
        for series in self.series.values():
            series.sort()

    def read(self, node: str, text: str) -> None:
        for micros, kind, *words in map(str.split, text.splitlines()):
            stamp = Stamp(int(micros) / 1e3, tuple(map(end_of, words)))
            self.series[node, kind, *stamp.words[: {"hold": 2, "volley": 1}.get(kind, 0)]].append(stamp)
            if kind == "hold" and stamp.words[0] != node:
                self.series[node, "arrival"].append(stamp)

    def follow_all(self) -> Iterator[Stages | None]:
        """The stamped messages that fell due after the warm-up. `None` is one that could not be followed."""
        start_ms = self.series["clients", "start"][0].at_ms
        for _, (position, *micros) in self.series["clients", "message"]:
            if int(micros[0]) >= self.load["warmup_s"] * 1e6:
                try:
                    yield self.follow(int(position), *(start_ms + int(it) / 1e3 for it in micros))
                except LookupError:
                    yield None

    def follow(self, position: int, due: float, submitted: float, answered: float) -> Stages:
        """It goes back in time, so that it finds the try that succeeded."""
        saved = self.series["sender", "saved"].reaching(position, answered)
        stored = self.series["receiver", "committed"].reaching(position, saved)
        storing = self.series["receiver", "commit"].reaching(position, stored)
        received = self.series["receiver", "received"].reaching(position, storing)
        sent = self.series["sender", "sent"].reaching(position, received)
        commit = self.series["sender", "commit"].reaching(position, sent)
        taken = self.series["sender", "taken"].reaching(position, commit)
        if (sent, received) not in self.crossings:
            self.crossings[sent, received] = self.cross(sent, received)
        stages = self.crossings[sent, received].copy()
        stages["client gathers"], stages["client to sender"] = submitted - due, taken - submitted
        stages["gather for commit"], stages["commit, sync"] = commit - taken, sent - commit
        stages["receiver's queue"], stages["its commit, syncs"] = storing - received, stored - storing
        stages["answer"] = answered - saved
        return add(stages, self.come_back(stored, saved))

    def cross(self, sent: float, received: float) -> Stages:
        """A batch's stages from the sender's stream to the receiver's."""
        port = self.series["sender", "port"].after(sent)
        cut = self.series["sender", "cut"].after(port.at_ms, port.number).at_ms
        whole = self.series["receiver", "through"].reaching(port.number, received)
        way = self.way(self.series["receiver", "arrival"].before(whole), "receiver")
        stages = Stages(float, {"hand-offs": port.at_ms - sent + received - whole, "wait for packet": cut - port.at_ms})
        stages["seal, parity, resend"], stages["open, decode"] = way[0].since_ms - cut, whole - way[-1].at_ms
        for writer, reader, since_ms, at_ms in way:
            # The last datagrams that came over the link before the packet was whole.
            volley = self.series[reader, "volley", writer].before(at_ms)
            if volley.at_ms > since_ms:
                written, left, reached, arrived = (int(word) / 1e3 for word in volley.words[1:])
            else:
                written, left, reached, arrived = [since_ms] * 2 + [since_ms + self.link_ms[writer, reader]] * 2
            stages["sender's line" if writer == "sender" else "mesh: lines out"] += left - written
            stages["mesh: links"] += reached - left
            stages["mesh: lines in"] += arrived - reached
            stages["mesh: nodes, repair"] += written - since_ms + at_ms - arrived
        return stages

    def come_back(self, stored: float, saved: float) -> Stages:
        status, statuses = self.series["receiver", "status"].after(stored), self.series["sender", "far_status"]
        # If that status never came, a successor has repeated the receipt under a count of its own.
        heard = statuses.after(status.at_ms)
        while heard.number < status.number and heard.at_ms < statuses.before(saved).at_ms:
            heard = statuses.after(heard.at_ms + 1e-4)
        ack, packet = (self.series["sender", kind].before(heard.at_ms) for kind in ["ack", "arrival"])
        way = self.way(packet, "sender") if packet > ack else self.way(ack._replace(words=("sender", *ack.words)))
        links = sum(self.link_ms[hop.writer, hop.reader] for hop in way)
        stages = {"back: links": links, "back: the rest": heard.at_ms - status.at_ms - links}
        return Stages(float, stages | {"hand-offs": status.at_ms - stored, "sender's record": saved - heard.at_ms})

    def way(self, packet: Stamp, goal: str = "receiver") -> list[Hop]:
        """The hops of the last packet before that stamp with its origin and serial."""
        origin, serial, hops = packet.words[0], packet.words[1], []
        node, hold = goal, self.series[goal, "hold", origin, serial].before(packet.at_ms)
        while node != origin:
            writer = hold.words[2]
            earlier = self.series[writer, "hold", origin, serial].before(hold.at_ms - 1e-4)
            hops.append(Hop(writer, node, earlier.at_ms, hold.at_ms))
            node, hold = writer, earlier
        if not hold.words:
            raise LookupError
        return hops[::-1]


def add(stages: Stages, more: Stages) -> Stages:
    for stage, ms in more.items():
        stages[stage] += ms
    return stages


def end_of(node: str) -> str:
    return node.partition(".")[0]
