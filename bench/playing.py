"""Plays workloads through a checker, for bench/play, bench/audit and bench/yardstick."""

import argparse
import json
import pathlib
import random
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from typing import Any

from workloads import BENCH

Figures = dict[str, Any]
REFERENCES = {"calm", "corvane", "field", "hunter", "crash", "failover", "needle", "dense", "ceiling"}
COLUMNS = {
    "rtt": "honest_rtt_ms",
    "rate": "saved_per_s",
    "capacity": "saved_share_of_capacity",
    "p50": "wait_p50_ms",
    "p99": "wait_p99_ms",
    "p999": "wait_p999_ms",
    "max": "wait_max_ms",
    "gap": "longest_gap_s",
    "first": "first_delivery_s",
    "crossings": "link_payload_per_delivered_byte",
    "control": "honest_control_share",
    "overhead": "overhead",
    "cores": "cores",
    "mib": "honest_relay_rss_max_mib",
    "full": "refusals_window_full",
    "excluded": "exclusions",
}


def write(workload: str, seed: int, folder: pathlib.Path) -> None:
    words = workload.split()
    if "/" not in words[0]:
        words.insert(0, BENCH / ("workload" if words[0] in REFERENCES else "unlike"))
    subprocess.run([*words, f"--seed={seed}", f"--out={folder}"], check=True, stdout=subprocess.DEVNULL)


def play(folder: pathlib.Path, bin_dir: str, in_lab: bool) -> Figures:
    load, result = json.loads((folder / "load.json").read_text()), folder / "figures.json"
    # The audit knows no reaper, and would take its victims for crashes.
    in_lab |= "reaper" in load
    checker = [f"{bin_dir}/scree-lab", "run"] if in_lab else ["target/audit/release/audit", f"--bin-dir={bin_dir}"]
    # A broken promise is among the figures.
    subprocess.run([*checker, f"--workload={folder}", f"--json={result}"], check=False, stdout=subprocess.DEVNULL)
    figures = json.loads(result.read_text())
    if "drain_s" in figures:
        figures["cores"] = figures.get("mesh_cpu_s", 0) / (load["seconds"] + figures["drain_s"])
    if figures.get("link_payload_per_delivered_byte") and figures.get("control_share", 1) < 1:
        share = figures["control_share"]
        figures["overhead"] = figures["link_payload_per_delivered_byte"] * share / (1 - share)
    return figures


def failures(figures: Figures) -> list[str]:
    """The checks that failed, and what kept the checker from finishing, if anything did."""
    errors = [figures["error"]] if figures.get("error") else []
    return [violation["check"] for violation in figures["violations"]] + errors


def cells(figures: Figures) -> Iterator[str]:
    for name, key in COLUMNS.items():
        if (value := figures.get(key)) is not None:
            yield f"{name}={value:.3g}" if value < 1000 else f"{name}={value:.6g}"


def build_audit() -> None:
    manifest = "--manifest-path=../shared/audit/Cargo.toml"
    subprocess.run(["cargo", "build", "-q", "--release", manifest, "--target-dir=target/audit"], check=True)


def main(description: str, in_lab: bool) -> None:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workloads", nargs="*", help="each a name and its arguments")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 31))
    parser.add_argument("--bin-dir", default="target/release")
    # It gains the waits for a plot. It is off because that line is long; turn it on to redraw a plot. See
    # journal/benchmarks.md.
    parser.add_argument("--waits", action="store_true", help="play in the lab, and add a line for bench/plot")
    args = parser.parse_args()
    if not in_lab:
        build_audit()
    all_held = True
    for workload in args.workloads:
        with tempfile.TemporaryDirectory() as folder:
            write(workload, args.seed, pathlib.Path(folder))
            figures = play(pathlib.Path(folder), args.bin_dir, in_lab or args.waits)
        print(f"{workload} [{args.seed}]", *cells(figures), *(failures(figures) or ["ok"]), flush=True)
        if args.waits:
            print("waits:", *(round(part["wait_p99_ms"]) for part in figures["waits_over_time"]), flush=True)
        all_held &= not failures(figures)
    sys.exit(0 if all_held else 1)
