"""`scree send --resume`, made of the Python client. Now and then it starts again from its bookmark."""

import random
import sys

import scree

address, name = sys.argv[1:]
producer, payloads, saved = scree.Producer(address, name, first_seq=1), [], 0
try:
    for line in sys.stdin.buffer:
        payloads.append(line.rstrip(b"\n"))
        producer.send(payloads[-1])
        if random.randrange(300) == 0:
            producer.close()
            saved = max(saved, producer.saved_through)
            bookmark = producer.bookmark
            producer = scree.Producer(address, name, after=bookmark)
            for payload in payloads[bookmark.seq :]:
                producer.send(payload)
    producer.flush()
except scree.Error as error:
    sys.exit(f"only {max(saved, producer.saved_through)} messages are known to be saved: {error}")
