# The count of rot in the groups' seeds with parity

| test | change | reason |
|---|---|---|
| `seeds_with_parity_pass` in `trial/tests/groups` | It demanded over 10 flipped bits. It now demands over 20 rots of both kinds, one of each at least, and that parity has mended a file. Its 24 seeds and their checks are the same | All seeds passed, but they drew 9 flips and 20 unreadable sectors. A fair coin picks the kind, and any change to the product draws it anew |

The first 240 seeds with parity pass, and have 165 of each kind, which is 16 in 24 seeds. So rot has not become rare. The new count asks for the same rate of rot, though it allows fewer flips.
The old one never showed that parity was used.

A second reading, of the diff alone, finds it **kinder about flipped bits**: one will do, where 11 were needed. It is stricter about all rot (21, not 11), unreadable sectors and repair from parity, and no check of the product is loosened. **Accepted.**
