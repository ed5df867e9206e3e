"""The live page, in a real browser."""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Callable

import pytest
import scree
from conftest import PATIENCE_S, Mesh, eventually, fetch, run_scree
from playwright.sync_api import Page, expect, sync_playwright

expect.set_options(timeout=1000 * PATIENCE_S)


@pytest.fixture
def page():
    """Fails the test if a script throws, or if anything is asked of another host."""
    browser_path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    with sync_playwright() as playwright, playwright.chromium.launch(executable_path=browser_path) as browser:
        page, errors, urls = browser.new_page(viewport={"width": 1440, "height": 900}), [], []
        page.on("pageerror", lambda error: errors.append(error))
        page.on("console", lambda line: "Content Security Policy" in line.text and errors.append(line.text))
        page.on("request", lambda request: urls.append(request.url))
        yield page
        assert errors == []
        assert len({url.split("/")[2] for url in urls}) == 1


def test_it_follows_the_stream_into_a_stall_and_owns_up_to_a_dead_sender(mesh, page):
    mesh.keep_sending()
    page.goto(mesh.sender_admin)
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("#map a")).to_have_count(4)
    expect(page.locator("#map .lane").first).to_have_attribute("d", re.compile("C"))
    expect(page.locator("#routes")).to_contain_text("2 disjoint paths")
    expect(page.locator("#waits b")).to_contain_text("ms")
    for chart in ["rate", "waits", "window"]:
        expect(page.locator(f"#{chart} path.main")).to_have_attribute("d", re.compile("L"))

    mesh.inject("pause", nodes=["receiver"])
    expect(page.locator("#findings")).to_contain_text("The receiver has not been heard")
    expect(page.locator("#window")).to_contain_text("unsaved, the oldest for")
    expect(page).to_have_title("Critical · Scree")
    expect(page.locator("#send.bad")).to_contain_text("No: no path")
    mesh.inject("resume", nodes=["receiver"])
    mesh.inject("kill", nodes=["sender"])
    expect(page.locator("#health")).to_have_text("No contact")
    expect(page.locator("#send.bad")).to_contain_text("Not known")
    mesh.inject("start", nodes=["sender"], disk="kept")
    expect(page.locator("#health")).to_have_text("Healthy")


@pytest.mark.parametrize(("end", "name"), [("sender", "The slowest"), ("receiver", "scada")])
def test_each_end_shows_how_far_the_readers_are_behind(plant, page, end, name):
    with scree.Producer(plant.sender_api, "plant") as producer:
        producer.send(b"open")
    page.goto(f"http://{getattr(plant, f'{end}_admin')}")
    expect(page.locator("#readers li")).to_contain_text(f"{name}1 message behind")
    expect(page.locator("#rate path.main")).to_have_attribute("d", re.compile("L"))


def test_it_lists_the_streams_and_draws_the_one_that_is_chosen(make_mesh, page):
    mesh = make_mesh(streams={"results": {"from": "receiver"}, "history": {"from": "sender"}})
    mesh.send(b"open")
    page.goto(mesh.sender_admin)
    expect(page.locator("#streams li.ok")).to_contain_text(["mainsent here", "historysent here", "resultsreceived"])
    expect(page.locator("#position")).to_have_text("Saved through position 1")
    page.locator("#streams a", has_text="history").click()
    expect(page.locator("#position")).to_have_text("Saved through position 0")
    expect(page.locator("#window")).to_contain_text("all is saved")
    page.goto(f"{mesh.sender_admin}/?stream=nothing")
    expect(page.locator("#health")).to_have_text("Healthy")
    expect(page.locator("main")).to_be_hidden()


def test_every_view_names_a_dark_provider_as_text_until_it_is_back(make_mesh: Callable[..., Mesh], page: Page) -> None:
    dark = '<img src=x> "B\\irch" \u202e'
    labels = {
        f"r{index}": {"name": f"pop-{index}", "region": ["west", "east"][index % 2], "provider": provider}
        for index, provider in enumerate(["Acme", "Acme", dark, dark, "Cedar", "Cedar", "Cedar", "Cedar"])
    }
    mesh = make_mesh([["sender", f"r{index}", f"r{index + 1}", "receiver"] for index in (0, 2, 4, 6)], labels=labels)
    mesh.keep_sending()
    page.goto(mesh.sender_admin)
    expect(page.locator("#map .mark.up")).to_have_count(8)
    expect(page.locator("#answers dd")).to_contain_text(["Yes", "Yes", "Nobody"])

    mesh.inject("kill", nodes=["r2", "r3"])
    code, words = mesh.await_findings("provider_down")
    shown = dark.replace("\u202e", "\\u202e")
    assert code == 1 and shown in words and "Acme" not in words and "Cedar" not in words
    status = run_scree("status", "--at", mesh.sender_admin).stdout
    assert re.search(rf"Whom do I call\? +{re.escape(shown)} \(2 down\)\.\n", status) and "\u202e" not in status
    metrics = fetch(f"{mesh.sender_admin}/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    assert f"scree_provider_down{{provider={json.dumps(dark, ensure_ascii=False)}}} 1\n" in metrics
    assert 'scree_provider_relays{provider="Cedar",state="up"} 4\n' in metrics
    assert "\nscree_can_send 1\n" in metrics and "\nscree_redundancy_intact 0\n" in metrics
    expect(page.locator("#answers dd")).to_contain_text(["Yes", "No: provider down", shown])
    expect(page.get_by_label("Providers").locator("tr").nth(1)).to_contain_text(f"{dark}down")
    expect(page.locator("#map .mark.down")).to_have_count(2)
    expect(page.locator("img")).to_have_count(1)

    mesh.inject("start", nodes=["r2", "r3"], disk="kept")
    mesh.await_findings()


def test_every_view_tells_a_suspected_dropper_from_its_honest_neighbour(make_mesh, page):
    mesh = make_mesh([["sender", "r0", "r1", "receiver"]])
    mesh.inject("corrupt", relays=["r0"], **{"as": {"kind": "alibi", "one_in": 50}})
    mesh.keep_sending()
    assert eventually(lambda: mesh.get("/status")["routing"]["suspected"]) == ["r0"]
    dropper, neighbour = mesh.get("/relays")["relays"]
    nodes = json.loads(fetch(f"{mesh.injector}/nodes"))
    assert (dropper["standing"], dropper["suspected"], neighbour["suspected"]) == ("avoided", True, False)
    assert dropper["drops"] > 1 and nodes["r0"]["packets_harmed"] > 1 and nodes["r1"]["packets_harmed"] == 0
    assert re.search("suspects +r0, of dropping packets", run_scree("status", "--at", mesh.sender_admin).stdout)
    assert "\nscree_suspected_relays 1\n" in fetch(f"{mesh.sender_admin}/metrics")
    page.goto(mesh.sender_admin)
    expect(page.locator("#map .mark.degraded")).to_have_count(1)
    page.locator('#map a[href="#r0"]').click()
    expect(page.locator("#relay h3")).to_contain_text("degraded")
    expect(page.locator("#relay")).to_contain_text("It is suspected of dropping packets")


def test_every_view_names_a_set_where_the_drops_rest_on_witnesses(make_mesh, page):
    mesh = make_mesh([["sender", f"r{index}", "r8", "receiver"] for index in range(8)])
    mesh.inject("corrupt", relays=["r8"], **{"as": {"kind": "mute", "one_in": 50}})
    mesh.keep_sending()
    routing = eventually(lambda: (it := mesh.get("/status")["routing"])["suspected_sets"] and it)
    assert routing["suspected"] == [] and all("r8" in it and len(it) > 1 for it in routing["suspected_sets"])
    assert re.search(r"suspects +one of [r\d ]*r8", run_scree("status", "--at", mesh.sender_admin).stdout)
    assert re.search("\nscree_suspected_sets [1-9]", fetch(f"{mesh.sender_admin}/metrics"))
    page.goto(mesh.sender_admin)
    expect(page.locator("#relay .one-of").first).to_contain_text(re.compile("One of these .* r8"))
    expect(page.locator("#map .mark.up")).to_have_count(9)


def test_a_convicted_relay_shows_its_counts_its_offence_and_evidence_that_verifies(mesh, page, folder):
    mesh.inject("corrupt", relays=["r0", "r2"], **{"as": {"kind": "cook", "one_in": 5}})
    mesh.keep_sending()
    relay = eventually(lambda: mesh.get("/exclusions"))[0]["relay"]
    page.goto(mesh.sender_admin)
    expect(page.locator("#relay tr", has_text=relay)).to_contain_text("convicted")
    page.locator(f'#map a[href="#{relay}"]').click()
    expect(page.locator("#relay .offence").first).to_contain_text("Its key signed")
    expect(page.locator("#relay tr", has_text="Packets delivered")).to_contain_text(re.compile("[1-9]"))
    with page.expect_download() as download:
        page.get_by_text("Download the evidence").first.click()
    download.value.save_as(folder / "evidence")
    assert run_scree("evidence", "verify", "--root-key", mesh.root_key, folder / "evidence").stdout.split()[0] == relay

    mesh.inject("heal", relays=["r0", "r2"])
    page.get_by_label("Find a relay").fill("r1")
    page.keyboard.press("Enter")
    expect(page.locator("#relay h3")).to_contain_text("r1")
    run_scree("fleet", "--wait", "1", "--at", mesh.sender_admin)
    expect(page.locator("#relay tr", has_text="Links up, by its own word")).to_contain_text(" of ")
    page.goto(f"{mesh.sender_admin}/#r99")
    expect(page.locator("#relay")).to_contain_text("knows nothing")
