# One refused datagram ended UDP offload

**Found by** an independent test of faults on the host.

**How it showed.** After a blackhole route to one relay had stood for 3 s, the sender gave the kernel one datagram at a time until its restart.

**Cause.** The library takes any `EINVAL` or `EIO` for a device without offload, and lowers its figure for good. The node asked it anew for each batch.

**Fix.** The node keeps the figure from when it opened the socket. A batch that is refused already went again one datagram at a time.

**Test.** `batches_stay_whole_after_a_refusal`. The bug's script now counts 331 calls for 3 MB after the fault, and 354 before.

**Cost.** A device that really refuses offload costs one vain call for each batch.
