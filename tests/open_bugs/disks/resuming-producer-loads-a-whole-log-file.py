#!/usr/bin/env python3
"""The sender has segment_bytes = 1.5 GiB (up to 4 GiB is allowed) and the default window. Two Python producers resume with
`first_seq` one message before their last. For each, the sender reads the whole log file into memory, and exceeds its 2 GB.
--control has the default segment_bytes. Needs 3 GB of disk, and grpcio."""

from rig import *


def play(mesh):
    import scree

    peak = lambda: int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{mesh.procs['sender'].pid}/status").read())[1]) << 10
    if not CONTROL:
        mesh.set("sender", segment_bytes=3 << 29)
    mesh.set("receiver", keep_bytes=0)
    mesh.start_all()
    sizes = lambda: [
        entry.stat().st_size for entry in os.scandir(mesh.path("sender", "data")) if entry.name.endswith(".open")
    ]
    wait(lambda: CONTROL or 3 << 29 in sizes(), 40)
    time.sleep(0.5)  # So that all goes into one file.
    need(mesh.pace(20000, 50000, size=60000).wait(100) == 0, "1.2 GB to be saved")
    for name in "ab":
        with scree.Producer(mesh.to, name) as producer:
            producer.send(b"one")
            producer.send(b"two")
    before, done = peak(), []

    def resume(name):
        with scree.Producer(mesh.to, name, first_seq=2) as producer:
            producer.send(b"two")
            producer.send(b"three")
        done.append(name)

    threads = [threading.Thread(target=resume, args=(name,), daemon=True) for name in "ab"]
    [thread.start() for thread in threads]
    [thread.join(30) for thread in threads]
    need(len(done) == 2, "both producers to resume")
    return (
        peak() <= 2 << 30,
        "the sender stays within 2 GiB",
        f"a peak of {before / 1e6:.0f} MB before, and {peak() / 1e6:.0f} MB after",
    )


run(play)
