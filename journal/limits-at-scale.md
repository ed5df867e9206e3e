# The limits, at full size

**The question.** Do the fixes at the limits hold at the loads that showed those bugs? The scripts need over a dozen free cores and up to 18 GB each, and gave no verdict on eight shared ones.
One machine of 32 cores answers that.

**The answer.** They hold. These are the original scripts on one virtual machine of 32 cores, each played once, and the pruning twice. The fixes were built for release without LTO, and 218ece08 for tests, with assertions.

| Script | Bound | 218ece08 | With the fixes |
|---|---|---|---|
| A sender restarts with eight full windows | 4,026 MB | 4,650 MB | 2,504 MB |
| Handovers with eight busy streams | 2,382 MB | 3,018 MB | 1,402 MB |
| 2,000 tickets after a failover | 10 s | 43.4 s | 0.3 s |
| A command's wait while 10,000 files are pruned at the full rate | 10 s | Not played; 41 to 43 s at 2c3666fd | Under 0.05 s, and all files were gone |

- **256 readers** followed 2,000 messages of 1 KB a second through a killed leader, and each got all 80,000 in order. No member took over 283 MB.
- **Eight overloaded streams** changed no leader in 80 s, with either program. So that bug needs starved cores.
- **Not played:** a real cap on memory, logs of tens of GB on a real disk, and Kafka or TLS at the peak.
