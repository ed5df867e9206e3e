"""G12, G5, C16 and C1: the shipped HAProxy configuration follows the leader, and clients wait out any outage.

Trigger: HAProxy is reloaded, as `systemctl reload haproxy` does. Later both groups hand over their lead. Control: no reload.
Expected: a producer and a reader that have been running all along go on. SRC_DIR is the checkout."""

from rig import *


def main():
    import scree

    site = Site(members=3, streams={})
    shipped = open(os.environ.get("SRC_DIR", ".") + "/deploy/haproxy/haproxy.cfg").read()
    open(f"{site.dir}/h.cfg", "w").write(shipped)
    haproxy = subprocess.Popen(
        ["haproxy", "-W", "-db", "-n", "1000", "-f", f"{site.dir}/h.cfg"],
        stdout=subprocess.DEVNULL,
        stderr=open(f"{site.dir}/haproxy.log", "w"),
    )
    time.sleep(2)
    producer, reader, got = scree.Producer("127.0.0.1:7500", "desk"), scree.Reader("127.0.0.1:7501"), []
    spawn(lambda: [got.append(it.payload) for it in reader])
    producer.submit(b"open 17").position(20)
    if not CONTROL:
        haproxy.send_signal(signal.SIGUSR2)
    time.sleep(3)
    producer.submit(b"open 18").position(20)
    for end in ENDS:
        site.scree("group", "handover", "--at", site.addresses(end, ADMIN), check=True)
    site.healthy()
    site.scree("send", "--to", "127.0.0.1:7500", input="a new client gets through\n", check=True)
    try:
        saved = f"saved at {producer.submit(b'close 4').position(45)}"
    except TimeoutError as error:
        saved = f"not saved in 45 s ({error})"
    time.sleep(2)
    print("the status:", *(site.status(end).returncode for end in ENDS))
    return len(
        got
    ) < 4, f"expected the command to be saved, and four to be read; it was {saved}, and {len(got)} were read"


run(main)
