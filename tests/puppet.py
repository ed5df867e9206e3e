"""An exclusive `scree read` whose program is played by the test."""

import os
import subprocess
import tempfile
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from conftest import PROGRAMS, start


class Puppet:
    """The real program leaves its input to the test, passes on the test's answers, and exits when those end."""

    def __init__(self, stack: ExitStack, address: str, *options: str, **process: Any):
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        os.mkfifo(folder / "answers")
        lines = [] if "--json" in options else ["--marks"]
        words = [PROGRAMS / "scree", "read", "--at", address, "--as", "scada", "--exclusive", *lines, *options]
        program = ["sh", "-c", 'echo $$ > "$0/pid"; exec cat "$0/answers"', folder]
        self.read: subprocess.Popen[bytes] = start(stack, [*words, "--exec", *program], **process)
        self.answers = stack.enter_context((folder / "answers").open("wb", buffering=0))
        self.pid = int((folder / "pid").read_text())
        self.lines = stack.enter_context((Path("/proc") / str(self.pid) / "fd/0").open("rb", buffering=0))

    def take(self) -> bytes:
        """Gives the next line's mark."""
        return self.lines.readline().split()[0]

    def answer(self, mark: bytes) -> None:
        self.answers.write(mark + b"\n")

    def carry_out(self) -> bytes:
        self.answer(mark := self.take())
        return mark
