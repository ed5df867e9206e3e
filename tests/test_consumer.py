"""The example consumer, as its system calls show it."""

import subprocess

from conftest import PATIENCE_S, PROGRAMS


def test_a_start_syncs_what_an_earlier_run_has_written_and_needs_no_room_for_that(folder):
    consumer = [PROGRAMS / "scree-consumer", "--at=127.0.0.1:1", "--database", folder / "grid.db"]
    for _ in range(2):
        run = subprocess.run(["strace", "-y", *consumer], capture_output=True, check=False, timeout=PATIENCE_S)
    before_the_receiver = run.stderr.decode().split("\nconnect(")[0].splitlines()
    calls = {line.split("(")[0] for line in before_the_receiver if "grid.db-wal>" in line}
    assert "fsync" in calls and "pwrite64" not in calls
