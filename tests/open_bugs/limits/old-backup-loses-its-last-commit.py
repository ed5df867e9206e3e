#!/usr/bin/env python3
"""K6. A snapshot of the receiver's folder, taken under 96a3072, catches the write of position 3 while that is being synced
(strace slows the syncs). That message is then saved, and the sender prunes it and the next. After the upgrade the receiver's disk is lost,
and the snapshot restored. Position 4 is truly gone, but 3 is intact. The stop is overruled, as its status advises.
With --control the snapshot is taken just after the sync. With --new the program under test does it all."""

from rig import *


def play():
    was = SCREE if "--new" in sys.argv else old("96a3072")
    m = Mesh(program=was)
    m.set("sender", segment_bytes=5000, keep_bytes=4000)
    m.set("receiver", segment_bytes=1 << 20)
    m.start()
    time.sleep(2)

    def save(position):
        m.save([f"message-{position} " + "x" * 10000], program=was)
        time.sleep(0.5)

    save(1)
    save(2)
    time.sleep(2)
    receiver = m.procs["receiver"]
    slow = subprocess.Popen(
        f"strace -f -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_exit=1000000 -p {receiver.pid}".split(),
        stderr=subprocess.DEVNULL,
    )
    time.sleep(1)
    third = threading.Thread(target=save, args=[3])
    third.start()
    need(until(lambda: sh("grep -r message-3 mesh/receiver/data").returncode == 0, gap=0.01), "it was not written")
    if CONTROL:
        third.join()
    sh("cp -a mesh/receiver/data backup")
    third.join()
    slow.terminate()
    slow.wait()
    save(4)
    save(5)
    need(until(lambda: m.status("sender")["pruned_through"] == 4), "the sender did not prune")
    time.sleep(2)
    m.stop(*m.nodes())
    m.program = SCREE
    m.start()
    need(m.healthy() and len(m.read().stdout.splitlines()) == 5, "the upgrade failed")

    m.stop("receiver")
    sh("rm -r mesh/receiver/data; cp -a backup mesh/receiver/data")
    m.start("receiver")
    m.healthy(8)
    if "stopped" in m.reasons("receiver"):
        print(scree("status", "--at", m.admin("receiver")).stdout.splitlines()[0])
        m.stop("receiver")
        must("reinstate", "--overrule", "--config", m.config("receiver"))
        m.start("receiver")
        m.healthy(8)
    done = m.read(timeout=25)
    count = len(done.stdout.splitlines())
    verdict(
        count < 3,
        "the 3 saved messages that the backup has",
        f"{count}; message 3 is {'still on' if sh('grep -r message-3 mesh/receiver/data').returncode == 0 else 'gone from'} the disk. {done.stderr.strip()[-200:]}",
    )


main(play)
