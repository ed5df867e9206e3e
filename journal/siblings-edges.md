# Further leads about the clients and Kafka

Those that were bugs have their files in [bugs](bugs/README.md).

| lead | what was done | result |
|---|---|---|
| Python's `fencing_token` is the newest lease's | read | it is that of the last message yielded, by whichever thread |
| A long-lived Kafka producer's name is forgotten | read | only idle names are, and it is then fenced aloud |
| A named group with `assign` never confirms again | read | a commit is answered only once its confirmation is synced |
| Earlier gateways could be served without a mark | read again | a lone one and a displaced one send the same call, so no |
| Idle heartbeats are old without the fast router | not tried | |
