"""bench/stages follows messages by stamps in five crates, and this fails if one of those goes."""

import json
import re
import subprocess
from pathlib import Path

from conftest import PROGRAMS, ROOT, TWO_ROUTES, write_topology


def test_messages_are_followed_through_all_stages(tmp_path: Path) -> None:
    links = json.loads(write_topology(tmp_path / "topology.json", TWO_ROUTES).read_text())["links"]
    (tmp_path / "faults.jsonl").write_text(json.dumps({"at": 0, "do": "shape", "links": links, "delay_ms": 5}) + "\n")
    load = {"seconds": 5, "warmup_s": 1, "rate": [[0, 1000]], "producers": 3, "zipf": 1.1, "sizes": [[1024, 1]]}
    (tmp_path / "load.json").write_text(json.dumps(load | {"connected": []}))
    workload = tmp_path / "workload"
    workload.write_text(f'#!/bin/sh\ncp {tmp_path}/*.json* "${{2#--out=}}"\n')
    workload.chmod(0o700)

    table = subprocess.check_output([ROOT / "bench/stages", f"--bin-dir={PROGRAMS}", workload], text=True)

    followed, stamped = map(int, re.findall(r"followed=(\d+)/(\d+)", table)[0])
    assert followed > stamped / 2 > 100
    medians = {line[:20].strip(): float(line[20:].split()[0]) for line in table.splitlines()[2:22]}
    assert medians["mesh: links"] == medians["back: links"] == 15
    assert min(medians.values()) >= 0 and medians["commit, sync"] > 0 and medians["its commit, syncs"] > 0
