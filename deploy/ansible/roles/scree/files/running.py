"""Fails unless, within so many seconds, one process of the unit has lasted for a while and takes calls."""

import socket
import subprocess
import sys
import time
import tomllib
from pathlib import Path

# Beyond the unit's RestartSec.
STEADY_S = 2
unit, config, patience_s = sys.argv[1], tomllib.loads(Path(sys.argv[2]).read_text("utf-8-sig")), int(sys.argv[3])


def show(name: str) -> str:
    return subprocess.check_output(["systemctl", "show", "--value", "-p", name, unit], text=True).strip()


def takes_calls() -> bool:
    """An endpoint opens its admin address last."""
    host, port = (config["endpoint"]["admin"] if "endpoint" in config else config["listen"]).rsplit(":", 1)
    try:
        socket.create_connection((host.strip("[]"), int(port)), timeout=STEADY_S).close()
    except OSError:
        return False
    return True


deadline = time.monotonic() + patience_s
while time.monotonic() < deadline:
    if show("ActiveState") in ["inactive", "failed"]:
        sys.exit(f"{unit} is stopped, perhaps on purpose. Start it yourself, or leave it out with --limit.")
    pid = show("MainPID")
    time.sleep(STEADY_S)
    if pid != "0" and takes_calls() and pid == show("MainPID"):
        sys.exit()
log = subprocess.check_output(["journalctl", "--no-pager", "-o", "cat", "-n", "10", "-u", unit], text=True)
sys.exit(f"{unit} does not stay up:\n{log}")
