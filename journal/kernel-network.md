# The kernel's own TCP in the lab

A prototype that codes across paths over QUIC cut the p99 of `field` from 309-429 ms to 91-117 in the lab. On 23 real machines it collapsed, to a median of
3.2 s at 33,400 messages a second, while the same code over TCP had a p99 of 297 ms. The lab could not have shown that: its TCP is a model, and a datagram on
loopback costs next to nothing. A choice of transport needs a rig that shows both results.

## The design

| option | verdict |
|---|---|
| netem on veth pairs | This kernel has no netem. It has `tbf`, `htb` and nftables, which give a rate and loss, and no delay. |
| BPF that stamps departure times | It needs the `fq` queue, which is missing too. |
| A queue for each link in `tc` | 18,600 of them, and some 3,500 changes a second for the flaps. |
| **A TUN device for each node, and forwarders in user space** | Chosen. They read the boards and use the lab's `Link` and `Lines`, so every event works unchanged. |

`field` moves over half a million packets a second, and a system call for each would take all the cores. So the devices have segmentation offload. A forwarder reads up to 64 KiB
at once, draws the fate of each packet in it, and writes each unbroken run as one. Only link sockets are in the namespace, so clients still call loopback.

Cheap machines tunnel their traffic on their own cores, and send a few hundred Mbit/s of 1,500-byte packets with about a core. That is some 25 µs a packet, which was
chosen before any run. With `--machines` the forwarder is that tunnel: it runs on the machine's cores and burns that time.

## What went wrong

- The injector took half a minute to die, and the audit reported it as left behind. Closing a TUN file removes its device, which waits for the kernel's readers, 602 times
  in a row. Persistent devices go with their namespaces instead, in the background.
- Copying was expected to be the cost. It is a twentieth. At light load over two fifths go into sleeping and waking others, which is dear in a virtual machine.
- `field` on five busy cores never finished: two forwarders were 63 ms late on average. The rig said so, which is what its report is for.
