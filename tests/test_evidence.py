"""Evidence against relays that really offend."""

import json
import re
from contextlib import ExitStack
from pathlib import Path

import scree
from conftest import Mesh, eventually, fetch

RELAYS = ["r0", "r1", "r2"]


def lists_all(admin: str, cases: list[str]) -> bool:
    try:
        listed = json.dumps(json.loads(fetch(f"{admin}/exclusions")))
    except OSError:
        return False
    return all(case in listed for case in cases)


def test_what_a_sender_finds_without_mains_folders_reaches_the_receiver(stack: ExitStack, folder: Path) -> None:
    routes = [["sender", relay, "receiver"] for relay in RELAYS]
    mesh = Mesh(stack, folder, routes, 1000, streams={"history": {"from": "sender", "class": "live"}})
    site, table = folder / "mesh/sender", "[endpoint.streams.history]\n"
    eventually((site / "data/stream-history").exists)
    mesh.inject("kill", nodes=["sender"])
    for own, place in [("history.data", "data"), ("history.anchor", "*anchor*")]:
        next(site.glob(f"{place}/stream-history")).rename(site / own)
    config = (site / "config.toml").read_text()
    (site / "config.toml").write_text(
        config.replace(table, f'{table}data = "history.data"\nanchor = "history.anchor"\n')
    )
    (site / "data").rename(site / "away")
    (site / "data").touch()
    mesh.inject("start", nodes=["sender"], disk="kept")

    def convicted() -> list[str]:
        return re.findall(r'evidence="([^"]+)"', (site / "log").read_text())

    with scree.Producer(mesh.sender_api, "desk", stream="history") as producer:
        mesh.inject("corrupt", relays=RELAYS, **{"as": {"kind": "cook", "one_in": 20}})
        eventually(lambda: [producer.send(bytes(1000)) for _ in range(50)] and convicted())
        mesh.inject("heal", relays=RELAYS)
    cases = convicted()
    eventually(lambda: lists_all(mesh.receiver_admin, cases))
