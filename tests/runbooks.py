"""An operator who takes each command from the manual's numbered steps, and the clients that run meanwhile."""

import re
import subprocess
import sys
import threading
import time
from collections.abc import Container
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from booted import Machine, Workstation
from conftest import ROOT, eventually

PAGES = ["operations", "recovery", "evacuation", "streams"]
PLACES = {"Workstation": "workstation", "Offline CA": "ca"}
# Only a step that hangs takes this long.
STEP_S_MAX = 600
# The load's lists have every machine that comes to stand at its end. `vars` is tried by itself.
ALL_SENDERS = [f"10.0.{site}.{seat + 1}:74{seat}0" for site in (0, 4) for seat in range(3)] + ["10.0.0.9:7410"]
ALL_RECEIVERS = [f"10.0.{site}.{seat + 1}:74{seat}1" for site in (1, 5) for seat in range(3)]
# It keeps each line, and then prints its mark.
APPLY = r"""while read -r line; do echo "$line" >> store; echo "${line%%$'\t'*}"; done"""


class Step(NamedTuple):
    number: int
    place: str
    commands: str


def runbooks() -> dict[str, list[Step]]:
    """By heading, the numbered steps that have commands."""
    found: dict[str, list[Step]] = {}
    for page in PAGES:
        text = (ROOT / f"docs/{page}.md").read_text()
        for heading, section in re.findall(r"(?ms)^#+ ([^\n]+)\n(.*?)(?=^#+ |\Z)", text):
            for number, words in re.findall(r"(?m)^(\d+)\. (.*(?:\n(?: {3}.*|$))*)", section):
                if commands := "\n".join(re.findall(r"(?m)^ {7}(.*)", words)):
                    place = re.match(r"\*\*(.+?)\.\*\*", words)
                    assert place and place[1] in PLACES, f"step {number} of {heading} names no place"
                    found.setdefault(heading, []).append(Step(int(number), place[1], commands))
    return found


def certificate_of(client: str) -> str:
    return f"--ca pki/ca.crt --cert pki/{client}.crt --key pki/{client}.key"


class Operator:
    def __init__(self, desk: Workstation) -> None:
        self.desk, self.files, self.boots = desk, desk.files / "workstation", 0
        self.machines: dict[str, Machine] = {}
        desk.must(f"""mkdir bin stick workstation ca
            printf '%s\\n' '#!/bin/bash' 'exec {desk.folder}/ssh "${{1#root@}}" "cd; ${{*:2}}"' > bin/ssh
            chmod +x bin/ssh""")

    def boot(self, *addresses: str) -> None:
        """Each is a new machine. Any that had its address is lost."""
        for address in addresses:
            self.lose(*self.machines.keys() & {address})
            self.boots += 1
            self.machines[address] = Machine(self.desk, self.boots, address)

    def lose(self, *addresses: str) -> None:
        for address in addresses:
            self.machines.pop(address).lose()

    def follow(self, heading: str, numbers: Container[int] = range(99), own: dict[str, str] | None = None) -> str:
        """`own` has patterns for what the reader is to put in place of the example's. It gives what was printed."""
        own = {"/media/stick": "../stick", "/usr/share/scree/ansible": "../playbooks"} | (own or {})
        steps, printed = [step for step in runbooks()[heading] if step.number in numbers], ""
        assert steps
        for number, place, commands in steps:
            for example, words in own.items():
                commands = re.sub(example, words, commands)
            commands = re.sub(r"(?m)^(.*)# exits with (\d)$", r"until \1; [ $? = \2 ]; do sleep 1; done", commands)
            start = time.monotonic()
            printed += self.must(commands, place)
            print(f"{heading}, step {number}: {time.monotonic() - start:.0f} s", flush=True)
        return printed

    def prelude(self, place: str = "Workstation") -> str:
        return f"""set -o pipefail; cd {PLACES[place]}; [ ! -f vars ] || . ./vars
            export PATH={self.desk.folder}/bin:{Path(sys.executable).parent}:$PATH no_proxy='*'
            export {self.desk.ansible_settings()}\n"""

    def run(self, commands: str, place: str = "Workstation") -> subprocess.CompletedProcess[str]:
        """Bash goes on after a failure before `&&`, unless that is the last command."""
        commands = re.sub(r"(?m)^[^(\n]* && .*[^}]$", r"\g<0> || exit", commands)
        command = [*self.desk.prefix, "timeout", str(STEP_S_MAX), "bash", "-ec", self.prelude(place) + commands]
        return subprocess.run(
            command, input="", stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False
        )

    def must(self, commands: str, place: str = "Workstation") -> str:
        done = self.run(commands, place)
        assert done.returncode == 0, f"{commands}\n{done.stdout[-6000:]}"
        return done.stdout

    def await_status(self, end: str, pattern: str) -> re.Match[str]:
        found: re.Match[str] = eventually(lambda: re.search(pattern, self.run(f"scree status --at {end} $TLS").stdout))
        return found

    def spawn(self, commands: str) -> subprocess.Popen[str]:
        """It ends with the workstation, at the latest."""
        command = [*self.desk.prefix, "bash", "-ec", self.prelude() + commands]
        return subprocess.Popen(command, stdin=subprocess.PIPE, text=True)


class Clients:
    """One producer of 20 commands a second, and the exclusive gateway `scada`. They outlast all that the operator does."""

    def __init__(self, operator: Operator, earlier: list[str]) -> None:
        self.operator, self.store = operator, operator.files / "store"
        self.sent, self.lock = list(earlier), threading.Lock()
        operator.must("scree access issue load --dir pki --submit 'load-*'; ./pack", "Offline CA")
        operator.must("unpack; touch store")
        (operator.files / "apply").write_text(APPLY)
        self.start_gateway()
        self.start_producer()

    def start_producer(self) -> None:
        options = f"--to {','.join(ALL_SENDERS)} {certificate_of('load')} --label load --patience {STEP_S_MAX}"
        self.producer, self.stopping = self.operator.spawn(f"exec scree send {options}"), threading.Event()
        self.feeder = threading.Thread(target=self._feed, daemon=True)
        self.feeder.start()

    def _feed(self) -> None:
        with suppress(BrokenPipeError):
            while not self.stopping.wait(0.05):
                with self.lock:
                    print(line := f"command {len(self.sent)}", file=self.producer.stdin, flush=True)
                    self.sent.append(line)

    def stop_producer(self) -> None:
        self.stopping.set()
        self.feeder.join()
        self.producer.communicate()
        assert self.producer.returncode == 0

    def start_gateway(self, options: str = "") -> None:
        options += f" --at {','.join(ALL_RECEIVERS)} {certificate_of('scada')} --as scada --exclusive --marks --follow"
        self.gateway = self.operator.spawn(f"echo $$ > gateway.pid; exec scree read {options} --exec bash apply")

    def stop_gateway(self) -> None:
        if self.gateway.poll() is None:
            self.operator.run("kill $(< gateway.pid)")
        self.gateway.communicate()

    def done(self) -> list[list[str]]:
        """The fields of each whole line that the gateway has carried out."""
        return [line.split("\t") for line in self.store.read_text().split("\n")[:-1]]

    def last_mark(self) -> str:
        return ":".join(self.done()[-1][0].split(":")[:2])

    def flow(self) -> None:
        """Waits until the gateway has all that was sent so far."""
        count = len(self.sent)
        assert self.producer.poll() in (None, 0)
        eventually(lambda: len(self.done()) >= count or self.gateway.poll() is not None)
        assert self.gateway.poll() is None

    def try_through(self, member: str) -> None:
        """That member leads, and serves clients that have only the addresses in `vars`."""
        admins = "$SENDERS" if member.startswith("sender") else "$RECEIVERS"
        leads = f"scree status --at {admins} $TLS | grep -F 'as {member} sees it'"
        self.operator.must(f"""well {admins}
            until {leads}; do scree group handover --to {member} --at {admins} $TLS || sleep 1; done""")
        with self.lock:
            count, line = len(self.sent), f"through {member}"
            eventually(lambda: len(self.done()) >= count)
            self.operator.must(f"echo {line} | scree send --to $SEND_TO --label load {certificate_of('load')}")
            self.sent.append(line)
        assert line in self.operator.must(f"scree read --at $READ_AT {certificate_of('scada')}")

    def check(self) -> None:
        """The gateway has carried out each message once and in order, and the stream has just those."""
        self.stop_producer()
        self.flow()
        assert [fields[3] for fields in self.done()] == self.sent
        read = self.operator.must(f"scree read --at $READ_AT {certificate_of('scada')} 2> errors")
        assert read.splitlines() == self.sent
        self.operator.must("well $SENDERS; well $RECEIVERS")
