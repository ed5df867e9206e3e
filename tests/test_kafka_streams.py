"""Each stream is a topic at a port of its own."""

import socket
from contextlib import closing

import confluent_kafka
import scree
from confluent_kafka import KafkaError, TopicPartition
from conftest import PATIENCE_S, eventually, issue, run_scree
from kafka_site import QUICK
from streams_site import SITES, Sites, options_of

ROUTES = {"scree": SITES, "control": SITES, "results": SITES[::-1]}


def with_topics(stack, folder):
    sites = Sites(stack, folder, readers=["scada"])
    for site in SITES:
        for topic in ROUTES:
            section = "endpoint" if topic == "scree" else f"endpoint.streams.{topic}"
            sites.add(site, f'[{section}.kafka]\nlisten = "127.0.0.1:{port(sites, site, topic)}"')
    return sites


def port(sites, site, topic):
    return sites.first_port + 8 + 3 * SITES.index(site) + list(ROUTES).index(topic)


def settings(sites, site, topic, tls):
    usual = QUICK | {"bootstrap.servers": f"127.0.0.1:{port(sites, site, topic)}", "client.id": "desk"}
    if not tls:
        return usual
    files = {"ssl.ca.location": tls.ca, "ssl.certificate.location": tls.certificate, "ssl.key.location": tls.key}
    return usual | {"security.protocol": "SSL"} | {name: str(path) for name, path in files.items()}


def produce(sites, topic, value, tls=None):
    """The offset, or `None` if it is refused."""
    producer = confluent_kafka.Producer(settings(sites, ROUTES[topic][0], topic, tls) | {"enable.idempotence": True})
    outcomes = []
    producer.produce(
        topic, value, on_delivery=lambda error, record: outcomes.append(None if error else record.offset())
    )
    producer.flush(PATIENCE_S)
    return outcomes[0]


def consumer(sites, topic, tls=None):
    own = {"group.id": "scada", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    return closing(confluent_kafka.Consumer(settings(sites, ROUTES[topic][1], topic, tls) | own))


def test_each_topic_has_its_own_records_groups_and_offsets(stack, folder):
    sites = with_topics(stack, folder).start_all()
    for count, topic in enumerate(ROUTES, 1):
        assert [produce(sites, topic, f"{topic} {it}") for it in range(4)] == [0, 1, 2, 3]
        with consumer(sites, topic) as it:
            it.subscribe([topic])
            records = [it.poll(PATIENCE_S) for _ in range(count)]
            assert [record.value().decode() for record in records] == [f"{topic} {it}" for it in range(count)]
            it.commit(records[-1], asynchronous=False)
    for site in SITES:
        sites.kill(site)
        sites.start(site)
    for count, (topic, (_, site)) in enumerate(ROUTES.items(), 1):
        with consumer(sites, topic) as it:
            it.subscribe([topic])
            assert it.poll(PATIENCE_S).value().decode() == f"{topic} {count}"
            assert it.offsets_for_times([TopicPartition(topic, 0, 1)], PATIENCE_S)[0].offset == 0
        stream, endpoint = topic.replace("scree", "main"), sites.endpoint(site)
        listed = run_scree("offsets", "--at", endpoint["admin"], "--stream", stream).stdout
        assert f'"scada": offset {count}' in listed
        with scree.Reader(endpoint["api"], stream=stream, name="scada", start="now") as reader:
            assert reader.position == count + 1


def test_a_right_in_one_topic_opens_no_other(stack, folder):
    sites = with_topics(stack, folder)
    sites.guard()
    rights = ["--submit", "desk-*", "--read", "--confirm", "scada"]
    mains, controls = issue(folder, "old", *rights), issue(folder, "new", "--stream", "control", *rights)
    sites.start_all(*options_of(issue(folder, "operator", "--admin")))
    for topic, own, other in [("scree", mains, controls), ("control", controls, mains)]:
        assert [produce(sites, topic, b"open", tls) for tls in [other, own]] == [None, 0]
        for tls, error in [(other, KafkaError.TOPIC_AUTHORIZATION_FAILED), (own, None)]:
            with consumer(sites, topic, tls) as it:
                it.assign([TopicPartition(topic, 0, 0)])
                found = it.poll(PATIENCE_S).error()
                assert (found and found.code()) == error


def test_a_port_that_is_taken_holds_up_only_its_own_stream_and_only_so_long(stack, folder):
    sites = with_topics(stack, folder)
    with socket.create_server(("127.0.0.1", port(sites, "sender", "control"))):
        for node in ["r0", *SITES]:
            sites.start(node)
        assert produce(sites, "scree", b"open") == 0
        eventually(lambda: "Kafka clients" in run_scree("status", "--at", sites.endpoint("sender")["admin"]).stdout)
    assert produce(sites, "control", b"open") == 0
