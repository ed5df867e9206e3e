# What paced shards and the mended pace measure

**Summary.** `field` has gained, and no longer falls behind when cores are short. `corvane` is about as it was. No run had a violation.
[The run of `field` against 67ab14d0](paced-shards.md#figures) and [those on 23 machines](new-path-on-machines.md#with-paced-shards) are in their own entries.

## In turn with 5d7c667, on a starved machine

    bench/audit --seed 79101 'calm --seconds 8' 'corvane --seconds 15' 'field --seconds 22'

Seeds 79101 to 79103. This was to be the quiet comparison, but **the host took 8 to 12 of the 32 cores throughout.** It was not repeated.

| | program | saved a second | median, ms | p99, ms |
|---|---|---|---|---|
| `calm` | 5d7c667 | all | 1,264 / 66 / 81 | 1,499 / 94 / 127 |
| | c98b9259 | all | 49 / 64 / 131 | 83 / 97 / 277 |
| `corvane` | 5d7c667 | 27,800 / all / all | 6,921 / 193 / 105 | 10,963 / 425 / 279 |
| | c98b9259 | all | 136 / 352 / 178 | 551 / 822 / 388 |
| `field` | 5d7c667 | out of time / 15,200 / 19,600 | 12,116 / 10,222 | 19,776 / 16,852 |
| | c98b9259 | all | 489 / 291 / 253 | 1,099 / 790 / 715 |

## `corvane` on a quiet machine

For 16 s on seeds 79011 to 79013, in turn, without link-time optimisation. The second build adds [the check of droppers' pleas](false-pleas.md) and the sender's copy of confirmations.

| | round trip | median, ms | p99, ms | p99.9, ms | crossings | cores |
|---|---|---|---|---|---|---|
| 978339bf | 30 | 46 / 47 / 45 | 54 / 56 / 52 | 61 / 59 / 55 | 13.0 / 12.8 / 12.9 | 11.7 / 10.7 / 10.8 |
| c98b9259 | | 46 / 47 / 46 | 54 / **68** / 54 | 58 / 109 / 59 | 13.2 / 12.5 / 12.3 | 11.3 / 11.8 / 10.4 |

Three pairs do not say whether the 68 is chance.
