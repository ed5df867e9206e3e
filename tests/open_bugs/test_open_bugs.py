"""Plays the script of each open bug on real processes. Each is expected to fail. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
SCRIPTS = sorted(str(path.relative_to(HERE)) for path in HERE.glob("*/*.*") if os.access(path, os.X_OK))
ISOLATED = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
SHOWN, GONE = 1, 0
PLAY_S_MAX = 240
# Some bugs are races, or rates near their bound. So one is gone only if so many plays in a row miss it.
PLAYS = 4


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
@pytest.mark.timeout(PLAYS * PLAY_S_MAX + 60)
@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root")
@pytest.mark.parametrize("script", SCRIPTS)
def test_open_bug(script):
    for _ in range(PLAYS):
        code, last_line = play(script)
        if code not in (SHOWN, GONE):
            pytest.skip(f"this machine cannot tell: {last_line}")
        assert code == GONE, last_line


def play(script):
    folders = {"BIN_DIR": "target/debug", "PYTHONPATH": "clients/python", "SRC_DIR": "."}
    environment = os.environ | {name: str(ROOT / path) for name, path in folders.items()}
    environment |= {"FIRST_PORT": "12000", "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    command = ["timeout", "--signal=KILL", str(PLAY_S_MAX), *ISOLATED]
    command += ["bash", "-c", 'ip link set lo up; "$@"; exit', "-", HERE / script]
    done = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    output = (done.stdout.strip() or done.stderr.strip() or b"it printed nothing").decode(errors="replace")
    return done.returncode, output.splitlines()[-1][:300]
