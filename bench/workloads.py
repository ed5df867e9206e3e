"""Reads and writes workload folders."""

import dataclasses
import json
import pathlib
import subprocess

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
