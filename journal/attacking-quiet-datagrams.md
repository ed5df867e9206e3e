# Attacking quiet datagrams, held calls and parts

**Summary.** An independent test of the relays' side of 0.6.0 found three faults, and mended them. The worst let a corrupt relay put the blame on an
honest link. Held calls, the frame `Part` and upgrades of relays held.

## Found

**A quiet packet set the relay's clock back.** The event loop gave each frame the time when it came as the present. Honest nodes mark only
confirmations, but the mark is the sender's to set. So a corrupt relay marked a packet with a timetable, and woke its neighbour 80 ms later. That took the packet
for punctual, and at once signed a timeout against its honest next link. The same delay without the mark brought no timeout. Both were played with a real relay on real sockets.
By reading, reports of the fast router would have charged the sleep to the next link too.

| option | why, or why not |
|---|---|
| Date back only frames of the quiet kinds | A false custody closes its link, and the packets that then go elsewhere would get the old time. Inputs would also have to be reordered, or one loud frame would make later confirmations seem slow |
| **Give the machine both times** | The earlier one reaches only the round trip of the link that brought a confirmation or a pong. All else happens in the present |

**The quiet socket could overflow unseen.** The alert needed 32 batches or 512 KiB in a turn. Under Linux's usual `rmem_max` the socket is full before that,
and a neighbour's confirmations were then dropped with no alert. A lower threshold would not do: by reading the kernel's accounting, fragments and datagrams with a
bad checksum take room that no read shows. The relay now asks for the kernel's count of drops, ten times a second at most. So a flood can still cost
the confirmations of one sleep or of 100 ms, once in 30 s.

**Each election began the sweep of a vast mesh anew.** 1,100 relays were on paper, and the only path that ran lay outside every part. With `fast_router = false`, single ends
used it after 150 and 154 s. A new group heard its far end after 148 s, began a new term for that, and delivered only after 299 s. Elections under 144 s apart would have kept the path
unused for good. The sweep now travels with the leader's routes, and that group takes 151 s.

## Held

All ran on real processes, once each, on a busy host. The load was 4,000 messages a second (200 without the router), and each was checked.

| case | result |
|---|---|
| IPv6, `--links tcp`, a user without capabilities | All delivered, the slowest in 0.15 s |
| The kernel refuses `SO_REUSEPORT`, its program or `SO_MEMINFO` | One socket, and the same |
| It refuses timestamps | The same |
| Another process binds the shared port | Refused to another user. The same user can, as it can kill the relay |
| A chain of three relays goes from 0.4.0 or 0.5.0 to this version one at a time, and back beneath new ends; single ends and groups | Nothing lost. Each restart costs 0.45 s at most, and 3 to 5 s without the router |
| A relay of either release on a confined path, with an outage of 12 or 40 s | The wait is the outage and 0.2 s |
| A relay with held calls is paused through a removal | It has the change 0.2 s after it wakes, and holds no call to the removed relay |
| It is restored, and cannot dial | 2.5 s |
| 600 strangers call it from as many addresses | 143 descriptors, and the next change arrives at once |
| The chain of three with 15 MB/s of long messages, beside cut-through | Nothing lost. Single ends wait 1.3 s at most. Groups, on three shared cores, were up to 13 s behind after their own upgrade |
| 2,500 random inputs of the new fuzz target `parts` | No failure. It has had no guided search |

Endpoints of 0.5.0 and of this version wait for each other, as the upgrade check shows: nothing is lost, and the stream stands until both ends are new.

## Left

- One beacon in 1,024 of an earlier endpoint looks confined. By reading, new relays then stop a flood until the next, 2 s later.
- A sender that restarted under the scheduled mode once shed its honest neighbour, which lasts 4 s. It did not recur in twelve restarts, and was not traced.
- Cut-through and the pacer were only read, and nothing was found. Fronts count against no budget of frames, so a neighbour on an idle link can buy a
  signature check with each 16 KiB and is not shed. To count them would let a gang have an honest relay shed for passing them on.
- The units were not run under systemd, and no virtual machine was resumed from a snapshot.
