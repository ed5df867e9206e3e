"""`scree send`, `read` and `confirm` on the Python package, so that one test can drive either client."""

import argparse
import sys

import scree


def send(options, tls):
    with scree.Producer(options.at, scree.dated_name("send"), tls=tls) as producer:
        for line in sys.stdin.buffer:
            producer.send(line.removesuffix(b"\n"))


def read(options, tls):
    with scree.Reader(options.at, stop_at_end=not options.follow, tls=tls) as reader:
        for message in reader:
            print(message.payload.decode(), flush=True)


def confirm(options, tls):
    with scree.Reader(options.at, tls=tls) as reader:
        for line in sys.stdin:
            reader.confirm(options.name, int(line))


parser = argparse.ArgumentParser()
parser.add_argument("command", type={"send": send, "read": read, "confirm": confirm}.get)
parser.add_argument("--at", "--to")
parser.add_argument("--as", dest="name")
parser.add_argument("--follow", action="store_true")
for option in ["--ca", "--cert", "--key"]:
    parser.add_argument(option)
options = parser.parse_args()
try:
    options.command(options, options.ca and scree.Tls(options.ca, options.cert, options.key))
except (scree.Error, OSError) as error:
    sys.exit(f"scree: {error}")
