"""A search by time finds the first record of that time or later, whatever the sender's clock has done."""

import subprocess
import time

import pytest
from confluent_kafka import KafkaError
from conftest import eventually, run_scree
from kafka_site import ENDS, Site, batch
from test_kafka_protocol import fill, settled

HOUR_AHEAD = b"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    if (id == CLOCK_REALTIME) time->tv_sec += 3600;
    return result;
}
"""


@pytest.fixture
def fill_by_clock(folder, monkeypatch):
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "clock.so"], input=HOUR_AHEAD, check=True)

    def fill_by_clock(site, counts, is_ahead=False):
        site.kill("sender")
        monkeypatch.setenv("LD_PRELOAD", str(folder / "clock.so") if is_ahead else "")
        site.start("sender")
        for count in counts:
            fill(site, count)

    return fill_by_clock


def first_ahead(site):
    return settled(site.bare("receiver").offset_at, int(time.time() + 1800) * 1000)


@pytest.mark.parametrize(("before", "after"), [([], [4]), ([10_000] * 3, [10_000] * 70)])
def test_a_search_skips_nothing_after_the_senders_clock_has_stepped_back(stack, folder, fill_by_clock, before, after):
    site = Site(stack, folder)
    fill_by_clock(site, before)
    fill_by_clock(site, [1], is_ahead=True)
    fill_by_clock(site, after)
    assert first_ahead(site) == (0, sum(before))
    eventually(lambda: not before or (folder / "receiver/config.anchor/kafka-times.1").exists())
    site.kill("receiver")
    site.start("receiver")
    assert first_ahead(site) == (0, sum(before))


def test_nor_by_the_times_of_records_that_were_rolled_back(stack, folder, fill_by_clock):
    site = Site(stack, folder)
    fill(site, 1)
    site.copy_data("data", "backup")
    fill_by_clock(site, [10_000] * 70)
    eventually((folder / "receiver/config.anchor/kafka-times.1").exists)
    site.roll_back("backup")
    sender = site.bare("sender")
    anew = batch(sender.new_id(), 0, [b"new"])
    eventually(lambda: sender.produce(anew) == (0, 1))
    site.kill("receiver")
    run_scree("reinstate", "--allow-plain-clients", "--config", folder / "receiver/config.toml").check_returncode()
    site.start("receiver")
    fill_by_clock(site, [1], is_ahead=True)
    assert first_ahead(site) == (0, 2)


def test_a_search_passes_lost_records_only_if_an_earlier_time_follows_them(stack, folder):
    site, times = Site(stack, folder, stream={"segment_bytes": 16 << 10, "parity": "false"}), []
    for _ in range(12):
        time.sleep(0.005)
        times.append(time.time_ns() // 10**6)
        fill(site, 1, size=20_000)
    for end in ENDS:
        eventually(lambda end=end: next(folder.glob(f"{end}/data/{3:020}-*.log"), None)).write_bytes(bytes(30_000))
    receiver = site.bare("receiver")
    assert settled(receiver.offset_at, times[9]) == (0, 9)
    assert settled(receiver.offset_at, times[2])[0] == KafkaError.TOPIC_AUTHORIZATION_FAILED
