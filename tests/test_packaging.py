"""The ways in which the Python package reaches a program."""

import os
import subprocess
import sys
import tomllib

import pytest
from conftest import ROOT
from scripted import Scripted


def test_an_unbuilt_checkout_names_the_command(folder):
    environment = os.environ | {"PYTHONPATH": str(ROOT / "clients/python"), "CARGO_TARGET_DIR": str(folder)}
    done = subprocess.run([sys.executable, "-c", "import scree"], env=environment, capture_output=True, check=False)
    assert b"run `cargo build`" in done.stderr.splitlines()[-1]


def test_the_type_hints_are_those_of_the_library(folder):
    subprocess.run([sys.executable, "-m", "mypy.stubtest", "scree._native"], cwd=folder, check=True)


def test_the_package_is_built_so_that_a_panic_unwinds():
    profile = tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())["tool"]["maturin"]["profile"]
    assert tomllib.loads((ROOT / "Cargo.toml").read_text())["profile"][profile]["panic"] == "unwind"


@pytest.mark.timeout(1800)
def test_the_wheel_works_without_rust_and_has_the_workspaces_version(stack, folder):
    """It needs the package registry. The dev profile spares it minutes of optimising."""
    environment = {name: value for name, value in os.environ.items() if name != "PYTHONPATH"}
    build = environment | {"CARGO_TARGET_DIR": str(ROOT / "target/wheel"), "MATURIN_PEP517_ARGS": "--profile dev"}
    pip = [sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check"]
    subprocess.run([*pip, "wheel", "--no-deps", "--wheel-dir", folder, ROOT / "clients/python"], env=build, check=True)
    version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
    [wheel] = folder.glob(f"scree_client-{version}-cp311-abi3-*.whl")
    bare = environment | {"PATH": "", "PYTHONPATH": str(folder / "site")}
    subprocess.run([*pip, "install", "--target", folder / "site", wheel], env=bare, check=True)
    program = "import scree, sys; print(next(scree.Reader(sys.argv[1])).position)"
    # Without `site`, it sees only what the wheel has asked for.
    command = [sys.executable, "-S", "-c", program, Scripted(stack).address]
    assert subprocess.check_output(command, env=bare, cwd=folder) == b"1\n"
