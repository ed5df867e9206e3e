"""Reads and writes workload folders."""

import dataclasses
import itertools
import json
import pathlib
import subprocess
import time
import urllib.request

BENCH = pathlib.Path(__file__).parent


@dataclasses.dataclass
class Workload:
    topology: dict
    events: list
    load: dict

    @classmethod
    def reference(cls, name, seed, seconds, folder, options=()):
        """Has bench/workload write one to the folder, and reads it from there."""
        command = [BENCH / "workload", name, f"--seed={seed}", f"--seconds={seconds}", f"--out={folder}", *options]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return cls.read(folder)

    @classmethod
    def read(cls, folder: pathlib.Path) -> "Workload":
        topology, load = (json.loads((folder / file).read_text()) for file in ["topology.json", "load.json"])
        return cls(topology, [json.loads(line) for line in (folder / "faults.jsonl").read_text().splitlines()], load)

    def write(self, folder):
        """Events of the same moment keep their order."""
        timeline = sorted(self.events, key=lambda event: event["at"])
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "topology.json").write_text(json.dumps(self.topology))
        (folder / "faults.jsonl").write_text("".join(json.dumps(event) + "\n" for event in timeline))
        (folder / "load.json").write_text(json.dumps(self.load))


def play_timeline(injector: str, timeline: list[dict]) -> None:
    opener, began = urllib.request.build_opener(urllib.request.ProxyHandler({})), time.monotonic()
    for at, events in itertools.groupby(timeline, lambda event: event["at"]):
        body = json.dumps([{key: it for key, it in event.items() if key != "at"} for event in events]).encode()
        time.sleep(max(0, began + at - time.monotonic()))
        opener.open(f"{injector}/events", body).close()
