"""Streams beside `main` through the failover of either site, by the package, as Kafka topics and under a tunnel."""

import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path

import confluent_kafka
import pytest
import scree
from conftest import PATIENCE_S, PROGRAMS, TWO_ROUTES, eventually, fetch, run_scree, start, write_topology
from kafka_site import QUICK
from streams_site import SITES, STREAMS
from tunnel_site import PATIENT, Tunnel, read_all, write_all

ROUTES = {"control": SITES, "results": SITES[::-1]}


class Groups:
    def __init__(self, stack: ExitStack, folder: Path) -> None:
        topology = write_topology(folder / "topology.json", TWO_ROUTES, members=3, streams=STREAMS)
        start(stack, [PROGRAMS / "scree-lab", "up", "--kafka", "--topology", topology, "--dir", folder / "mesh"])
        eventually((folder / "mesh/mesh.json").exists)
        self.at = json.loads((folder / "mesh/mesh.json").read_text())
        self.sender_api, self.receiver_api = (self.apis(site) for site in SITES)

    def apis(self, site: str) -> str:
        return ",".join(self.at[f"{site}_apis"])

    def kafka(self, topic: str, site: str) -> dict[str, object]:
        return QUICK | {"bootstrap.servers": ",".join(self.at["kafka_streams"][topic][site]), "client.id": "desk"}

    def lose_leader(self, site: str) -> None:
        """With its disk, as soon as the status allows that."""

        def leader() -> str | None:
            result = run_scree("status", "--json", "--at", ",".join(self.at[f"{site}_admins"]))
            return None if result.returncode else json.loads(result.stdout)["node"]

        nodes = [eventually(leader)]
        events = [{"do": "kill", "nodes": nodes}, {"do": "start", "nodes": nodes, "disk": "empty"}]
        fetch(f"{self.at['injector']}/events", json.dumps(events).encode())


@pytest.fixture
def groups(stack: ExitStack, folder: Path) -> Groups:
    return Groups(stack, folder)


def test_a_producer_and_a_reader_go_on(groups: Groups) -> None:
    with (
        scree.Producer(groups.receiver_api, "gateway", stream="results") as producer,
        scree.Reader(groups.sender_api, stream="results") as reader,
    ):
        for position, site in enumerate(2 * SITES, 1):
            groups.lose_leader(site)
            producer.send(site.encode())
            message = next(reader)
            assert (message.position, message.payload) == (position, site.encode())


@pytest.mark.parametrize("topic", ROUTES)
def test_a_topic_keeps_its_records_and_its_groups_offset(groups: Groups, topic: str) -> None:
    source, target = ROUTES[topic]
    producer = confluent_kafka.Producer(groups.kafka(topic, source) | {"enable.idempotence": True})
    own = {"group.id": "scada", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    for offset, site in enumerate([target, source, target]):
        producer.produce(topic, f"{topic} {offset}")
        assert producer.flush(PATIENCE_S) == 0
        with closing(confluent_kafka.Consumer(groups.kafka(topic, target) | own)) as consumer:
            consumer.subscribe([topic])
            record = consumer.poll(PATIENCE_S)
            assert record and (record.offset(), record.value()) == (offset, f"{topic} {offset}".encode())
            consumer.commit(record, asynchronous=False)
        groups.lose_leader(site)


def test_a_tunnels_connection_stays_whole(groups: Groups, stack: ExitStack) -> None:
    pair = Tunnel(stack, groups, *PATIENT).join()
    data = [os.urandom(8 << 20) for _ in pair]
    with ThreadPoolExecutor(4) as threads:
        threads.map(write_all, pair, data)
        firsts = [end.recv(1) for end in pair]
        for site in SITES:
            groups.lose_leader(site)
        assert [first + rest for first, rest in zip(firsts, threads.map(read_all, pair))] == data[::-1]
