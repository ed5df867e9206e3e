#!/usr/bin/env python3
"""Lines that end in CR alone are to be refused. If any LF follows them, they are signed and saved as one message.

grep, awk, sort and `echo "$(cat file)"` add that LF, and so does a second file. `send` exits with 0, and from then on
every plain `scree read` fails at that position. --control leaves the LF out, and the input is refused.
"""

from rig import *


def main():
    site = Site()
    open(f"{site.dir}/orders", "wb").write(b"open 17\rclose 18\ropen 19\r")
    sent = subprocess.run(
        f"{'cat' if CONTROL else 'grep -v ^#'} {site.dir}/orders | {BIN} send",
        shell=True,
        capture_output=True,
        text=True,
    )
    print(sent.stderr.strip())
    payloads = [line.split("\t")[3] for line in site.stream("--long")]
    return any("\\r" in it for it in payloads), (
        f"expected a refusal or three messages, got exit code {sent.returncode} and the messages {payloads}; "
        f"plain `read` exits with {site.scree('read').returncode}"
    )


run(main)
