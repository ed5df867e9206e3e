"""What a command hands out is synced before the command succeeds."""

import re
import subprocess
from pathlib import Path

from conftest import PROGRAMS

TOPOLOGY = '{"relays": 1, "links": [["sender", "r0"], ["r0", "receiver"]]}'
HANDED_OUT = re.compile(r".*\.(key|pub|crt|toml)|charter")


def run_and_check(folder: Path, command: str) -> str:
    before = set(folder.rglob("*"))
    traced = ["strace", "-fy", "-e", "trace=fsync,fdatasync", str(PROGRAMS / "scree"), *command.split()]
    run = subprocess.run(traced, cwd=folder, capture_output=True, text=True, check=True)
    synced = {Path(path) for path in re.findall(r"sync\(\d+<([^>]*)>", run.stderr)}
    made = {path.resolve() for path in set(folder.rglob("*")) - before if HANDED_OUT.fullmatch(path.name)}
    assert made
    assert made | {path.parent for path in made} <= synced
    return run.stdout


def test_keys_charters_and_certificates_are_synced(tmp_path: Path) -> None:
    (tmp_path / "topology.json").write_text(TOPOLOGY)
    run_and_check(tmp_path, "init --topology topology.json --dir mesh")
    (tmp_path / "r1.pub").write_text(run_and_check(tmp_path, "keygen r1.key"))
    run_and_check(tmp_path, "member --dir mesh add --key r1.pub --address 127.0.0.1:1 --links r0")
    run_and_check(tmp_path, "access init --dir pki")
    run_and_check(tmp_path, "access issue scada --dir pki --read")


def test_a_backup_writes_each_byte_and_so_shares_no_block_with_the_log(tmp_path: Path) -> None:
    """XFS and btrfs answer those calls with a clone."""
    (tmp_path / "topology.json").write_text(TOPOLOGY)
    run_and_check(tmp_path, "init --topology topology.json --dir mesh")
    backup = [str(PROGRAMS / "scree"), "backup", "--config", "mesh/receiver/config.toml", "monday"]
    traced = ["strace", "-fy", "-e", "trace=write,copy_file_range,ioctl", *backup]
    calls = subprocess.run(traced, cwd=tmp_path, capture_output=True, text=True, check=True).stderr
    assert re.search(r"write\(\d+<[^>]*/monday/data/checkpoint", calls)
    assert "copy_file_range" not in calls and "FICLONE" not in calls
