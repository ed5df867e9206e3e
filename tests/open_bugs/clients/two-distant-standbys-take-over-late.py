#!/usr/bin/env python3
"""With two healthy standbys at a round trip of 220 ms from the receiver, every other takeover takes 2.5 s.

The first to get the lease must open a second connection for its first renewal, and loses the lease after 400 ms.
--control has a round trip of 20 ms.
"""

from rig import *

DELAY_S, GATEWAYS = 0.01 if CONTROL else 0.11, 3
mesh = Mesh()
python(
    "line",
    """
import asyncio, sys, time
DELAY = float(sys.argv[1])
async def pump(source, sink, open_at):
    queue = asyncio.Queue()
    async def deliver():
        while (item := await queue.get())[1]:
            await asyncio.sleep(max(0, item[0] - time.monotonic()))
            sink.write(item[1])
        sink.close()
    delivery = asyncio.create_task(deliver())
    try:
        while data := await source.read(65536):
            queue.put_nowait((max(open_at, time.monotonic()) + DELAY, data))
    finally:
        queue.put_nowait((0, b""))
        await delivery
async def serve(near_in, near_out):
    open_at = time.monotonic() + 2 * DELAY  # TCP's handshake.
    far_in, far_out = await asyncio.open_connection("127.0.0.1", 7401)
    await asyncio.gather(pump(near_in, far_out, open_at), pump(far_in, near_out, open_at), return_exceptions=True)
async def main():
    await (await asyncio.start_server(serve, "127.0.0.1", 8401)).serve_forever()
asyncio.run(main())
""",
    DELAY_S,
)
time.sleep(1)
python(
    "producer",
    """
import scree, time
with scree.Producer("127.0.0.1:7400", "desk") as producer:
    while True:
        producer.send(b"open")
        time.sleep(0.1)
""",
)
SOURCE = """
import sys, scree
with scree.Reader("127.0.0.1:8401", name="scada", exclusive=True) as reader:
    for message in reader:
        with open("acts", "a") as acts:
            print(sys.argv[1], file=acts)
"""
gateways, names, seconds = {}, map(str, range(99)), []
for _ in range(7):
    while len(gateways) < GATEWAYS:
        name = next(names)
        gateways[name] = python(f"gateway-{name}", SOURCE, name)
    time.sleep(6)
    holder, began = lines("acts")[-1], time.monotonic()
    gateways.pop(holder).kill()
    wait(lambda: lines("acts")[-1] != holder, 20, "a standby acts")
    seconds.append(round(time.monotonic() - began, 2))
verdict(sorted(seconds)[-2] <= 2.2, "2 s at most, with 0.2 s and one round to spare", seconds)
