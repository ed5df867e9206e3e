#!/usr/bin/env python3
"""After a rollback, a pipeline that is set back rightly is refused after its first command, and told to go back and repeat it.

Trigger: no fault. Its `scree confirm` gets the new marks one to a run (`echo $mark | scree confirm`), or it has no opening line and
one command waits. With --control the marks go to one `scree confirm`.
"""

from rolled import *


def play():
    m, marks = rolled_back()
    at = f"--as scada --at {m.apis('receiver')}"
    confirm = f"{SCREE} confirm {at}"
    each = confirm if CONTROL else f'while read -r mark; do echo "$mark" | {confirm}; done'
    open("last", "w").write(marks()[2])
    run = lambda: sh(f"set -o pipefail; {SCREE} read {at} --marks --after $(cat last) | ./apply | {each}")
    say(run().stderr[:300])
    say(m.status("receiver").said.split("\n\n")[0][:700])
    m.save(["b7"])
    say(run().stderr[:300])
    got = open("plant").read().split()
    verdict(got != ["b4", "b5", "b6", "b7"], "b4 to b7", got)


main(play)
