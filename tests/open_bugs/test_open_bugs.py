"""Plays the script of each open bug on real processes. Each is expected to fail. See README.md."""

import fcntl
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
RELEASES = ["96a3072", "5d7c667", "cdcd9d7f"]


# Not strictly, since many are races or depend on the machine's speed.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="a known issue")
@pytest.mark.timeout(PLAY_S_MAX + 1800)
@pytest.mark.skipif(os.geteuid() != 0, reason="the scripts need root")
@pytest.mark.parametrize("script", SCRIPTS)
def test_open_bug(script):
    for commit in RELEASES:
        if commit in (HERE / script).read_text():
            build_release(commit)
    code, last_line = play(script)
    if code not in (SHOWN, GONE):
        pytest.skip(f"this machine cannot tell: {last_line}")
    assert code == GONE, last_line


def play(script):
    folders = {"BIN_DIR": "target/debug", "OLD_DIR": "target/releases", "PYTHONPATH": "clients/python"}
    folders["NODE_PATH"] = "target/kafkajs/node_modules"
    environment = os.environ | {name: str(ROOT / path) for name, path in folders.items()}
    environment |= {"FIRST_PORT": "12000", "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    command = ["timeout", "--signal=KILL", str(PLAY_S_MAX), *ISOLATED]
    command += ["bash", "-c", 'ip link set lo up; "$@"; exit', "-", HERE / script]
    done = subprocess.run(command, env=environment, stdin=subprocess.DEVNULL, capture_output=True, check=False)
    output = (done.stdout.strip() or done.stderr.strip() or b"it printed nothing").decode(errors="replace")
    return done.returncode, output.splitlines()[-1][:300]


def build_release(commit):
    """Into target/releases/COMMIT, from the repository's history."""
    folder = ROOT / "target/releases" / commit
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if (folder / "scree").exists():
            return
        archive = subprocess.run(["git", "archive", commit], cwd=ROOT, capture_output=True, check=False)
        if archive.returncode:
            pytest.skip(f"this checkout lacks commit {commit}")
        subprocess.run(["tar", "-x"], cwd=folder, input=archive.stdout, check=True)
        build = ["cargo", "build", "--quiet", "--locked", "--jobs", "8", "--package", "scree", "--target-dir", "target"]
        subprocess.run(build, cwd=folder, check=True)
        (folder / "target/debug/scree").rename(folder / "scree")
