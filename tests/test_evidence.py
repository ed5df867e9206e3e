"""Evidence against relays, on its way to the other end."""

import json
import re
import time
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from itertools import count
from pathlib import Path
from threading import Thread
from urllib.request import Request, urlopen

import pytest
import scree
from conftest import Mesh, PlainMesh, eventually, fetch, run_scree

RELAYS = ["r0", "r1", "r2"]


def lists_all(admin: str, cases: list[str]) -> bool:
    try:
        listed = json.dumps(json.loads(fetch(f"{admin}/exclusions")))
    except OSError:
        return False
    return all(case in listed for case in cases)


def convict_without_mains_folders(stack: ExitStack, folder: Path) -> tuple[Mesh, list[str]]:
    # So many that the receiver does not convict them all before the sender convicts one.
    relays = [f"r{number}" for number in range(12)]
    routes = [["sender", relay, "receiver"] for relay in relays]
    mesh = Mesh(stack, folder, routes, 1000, streams={"history": {"from": "sender", "class": "live"}})
    site, table = folder / "mesh/sender", "[endpoint.streams.history]\n"
    mesh.await_findings()
    mesh.inject("kill", nodes=["sender"])
    for own, place in [("history-data", "data"), ("history-anchor", "*anchor*")]:
        next(site.glob(f"{place}/stream-history")).rename(site / own)
    config = (site / "config.toml").read_text()
    (site / "config.toml").write_text(
        config.replace(table, f'{table}data = "history-data"\nanchor = "history-anchor"\n')
    )
    (site / "data").rename(site / "away")
    (site / "data").touch()
    mesh.inject("start", nodes=["sender"], disk="kept")

    def convicted() -> list[str]:
        return re.findall(r'evidence="([^"]+)"', (site / "log").read_text())

    with scree.Producer(mesh.sender_api, "desk", stream="history") as producer:
        mesh.inject("corrupt", relays=relays, **{"as": {"kind": "cook", "one_in": 20}})
        eventually(lambda: [producer.send(bytes(1000)) for _ in range(50)] and convicted())
        mesh.inject("heal", relays=relays)
    return mesh, convicted()


def test_what_a_sender_finds_without_mains_folders_reaches_the_receiver(stack: ExitStack, folder: Path) -> None:
    mesh, cases = convict_without_mains_folders(stack, folder)
    eventually(lambda: lists_all(mesh.receiver_admin, cases))


def test_it_also_outlasts_a_crash_while_the_receiver_is_away(stack: ExitStack, folder: Path) -> None:
    (mesh, cases), site = convict_without_mains_folders(stack, folder), folder / "mesh/sender"
    mesh.inject("kill", nodes=["receiver"])
    # The receiver's cases can get there first.
    eventually(lambda: any(bytes.fromhex(cases[-1]) in it.read_bytes() for it in site.glob("history-anchor/cases/*")))
    mesh.inject("kill", nodes=["sender"])
    (site / "data").unlink()
    (site / "away").rename(site / "data")
    mesh.inject("start", nodes=["sender"], disk="kept")
    eventually(lambda: lists_all(mesh.sender_admin, cases))


def test_a_conviction_is_no_finding_and_is_listed_only_once_the_receiver_has_it(stack: ExitStack, folder: Path) -> None:
    mesh = Mesh(stack, folder, [["sender", relay, "receiver"] for relay in RELAYS], 1000)
    mesh.await_findings()
    overdue_at = time.monotonic() + 15

    def is_listed() -> bool:
        for _ in range(50):
            producer.send(bytes(1000))
        cases = [case["evidence"] for case in json.loads(fetch(f"{mesh.sender_admin}/exclusions"))]
        is_copied = lists_all(mesh.receiver_admin, cases)
        warns = "evidence_uncopied" in fetch(f"{mesh.sender_admin}/status")
        assert (is_copied and not warns) or time.monotonic() >= overdue_at
        return bool(cases) and is_copied

    with scree.Producer(mesh.sender_api, "desk") as producer:
        mesh.inject("corrupt", relays=RELAYS, **{"as": {"kind": "cook", "one_in": 20}})
        eventually(is_listed)
        mesh.inject("heal", relays=RELAYS)


@pytest.mark.parametrize(("does_it_cross", "code", "words"), [(True, 0, "convicted after"), (False, 1, "may lack")])
def test_a_drain_waits_only_for_the_cases_that_were_listed_when_all_was_saved(
    plant: PlainMesh, stack: ExitStack, does_it_cross: bool, code: int, words: str
) -> None:
    """A proxy adds a case to each of the sender's statuses, and the last three have never crossed."""
    listed = count(10)

    class Proxy(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            headers = {name: value for name, value in self.headers.items() if name.lower() != "host"}
            with urlopen(Request(f"http://{plant.sender_admin}{self.path}", None, headers, method=self.command)) as it:
                body = it.read()
            if self.path.startswith("/status"):
                status, cases = json.loads(body), next(listed)
                status["cases"] = {"listed": cases, "copied": cases - 3 if does_it_cross else 7}
                status["findings"].append({"health": "warning", "reason": "evidence_uncopied", "words": "It lags."})
                body = json.dumps(status).encode()
            self.send_response(200)
            self.end_headers()
            self.wfile.write(body)

        do_POST = do_GET

    eventually(lambda: run_scree("status", "--at", plant.sender_admin).returncode == 0)
    server = stack.enter_context(HTTPServer(("127.0.0.1", 0), Proxy))
    Thread(target=server.serve_forever).start()
    stack.callback(server.shutdown)
    drain = run_scree("drain", "--wait", "5", "--at", f"127.0.0.1:{server.server_port}")
    assert (drain.returncode, words in drain.stderr) == (code, True), drain.stderr
