#!/usr/bin/env python3
"""B20, operations.md: `scree plan` reports how many providers must fail to cut the stream.

Trigger: all relays are at "Télécom", but some rows were pasted from a Mac's file names or a PDF, where the accent is a
character of its own (Unicode's NFD). The two look alike. Control: some rows are in capitals.
Expected: one provider must fall, or the inventory is refused."""

import unicodedata

from rig import *


def main():
    name = "T\u00e9l\u00e9com"
    other = name.upper() if CONTROL else unicodedata.normalize("NFD", name)
    rows = ["name,role,address,region,provider", "plant,sender,127.0.0.1,,", "scada,receiver,127.0.1.1,,"]
    rows += [f"a,relay,127.0.2.1,west,{name}", f"b,relay,127.0.2.2,west,{other}"]
    open("inventory.csv", "w", encoding="utf-8").write("\n".join(rows) + "\n")
    plan = scree("plan", "inventory.csv", encoding="utf-8")
    got = next((it for it in plan.stdout.splitlines() if it.startswith("providers")), plan.stderr)
    return plan.returncode == 0 and "fall: 1" not in got, f"expected one provider; got {got!r}"


run(main)
