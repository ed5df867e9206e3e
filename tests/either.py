"""The Rust and the Python client, as programs with the same arguments."""

import subprocess
import sys
from dataclasses import dataclass

import pytest
from conftest import PATIENCE_S, PROGRAMS, ROOT, start

PIPES = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}


@dataclass
class Client:
    program: list

    def command(self, verb, address, *options):
        name = ["--as", "scada"] if verb == "confirm" else []
        return [*self.program, verb, "--to" if verb == "send" else "--at", address, *name, *options]

    def run(self, *arguments, **options):
        """The input is one message, or one position."""
        options |= {"input": "1\n", "capture_output": True, "text": True, "timeout": PATIENCE_S}
        return subprocess.run(self.command(*arguments), check=False, **options)

    def start(self, stack, *arguments):
        return start(stack, self.command(*arguments), bufsize=1, **PIPES)


RUST, PYTHON = Client([PROGRAMS / "scree"]), Client([sys.executable, ROOT / "tests/python_commands.py"])
both_clients = pytest.mark.parametrize("client", [RUST, PYTHON], ids=["rust", "python"])


def cases(names, table):
    return pytest.mark.parametrize(names, table.values(), ids=table)


def assert_fails(result, *words):
    """With an error of its own that has one of the words, and not with a panic or a traceback."""
    _, found, error = result.stderr.partition("scree: ")
    assert result.returncode == 1 and found and any(word in error for word in words), result
