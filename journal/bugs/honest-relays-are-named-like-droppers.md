# Under attack, honest relays were shown like droppers

**Found by** an independent test of the paths, on real processes.
