#!/usr/bin/env python3
"""A single sender's growth is published (step 1 of the guide). Before step 3 it loses its data disk, and is started on an empty one,
as "A disk lost" says. It refuses: "let it run alone, under its earlier charter". But that charter is the installed one, the
published log overrides it, and `member undo` refuses a growth. The only way on is to move the anchor aside, which gives up accepted
messages that it holds intact. With --control the disk is lost before the growth is published. --receiver plays the other end."""

from rig import *

END = "receiver" if "--receiver" in sys.argv else "sender"


def play():
    m = Mesh()
    m.start()
    need(m.healthy(), "no healthy mesh")
    lines = [f"m{k}" for k in range(200)]
    need(m.send(lines[:100]).returncode == 0, "not saved")
    shutil.copy(m.path(END, "charter"), "earlier-charter")
    if not CONTROL:
        m.start(*m.publish_growth(END))
    m.stop(*m.relays)
    m.send(lines[100:], "--patience", 2)
    need(m.status("sender")["synced_through"] == 200, "not accepted")
    m.kill(END)
    sh(f"rm -r {m.path(END, 'data')}/*")
    m.start(*m.relays)

    def starts(what):
        m.start(END)
        time.sleep(2)
        runs = m.procs[END].poll() is None
        print(f"{what}:", "runs" if runs else m.log(END, 1).strip())
        return runs

    def earlier():
        print("install:", scree("install", "--config", m.config(END), "--charter", "earlier-charter").said)
        return starts("with the earlier charter")

    runs = starts("on an empty disk") or earlier()
    if not runs:
        print("undo:", scree("member", "undo", "--dir", m.dir).said)
        os.rename(m.path(END, "config.anchor"), "aside")
        starts("without its anchor")
    until(lambda: m.read(timeout=5).stdout.splitlines() == lines, 15, 1)
    got = m.read(timeout=5).stdout.splitlines()
    verdict(
        not runs or got != lines,
        "a start on the empty disk, and all 200 accepted messages",
        f"{'a start' if runs else 'no start with its anchor'}, {len(got)} messages, and {m.all_reasons()}",
    )


main(play)
