# A dead broker on a synchronous standby

## The problem

No copy with a replica on a dead broker gives a receipt until Kafka fences that broker, after 9 s. A kill [degraded the link for 11.7 s](bounded-watermark.md#figures).
The target is a stall of 1.5 s at most, and protection again within 5 s.

## Options

| Option | Verdict |
|---|---|
| A session of 3 s | An operator's setting, and with the 2 s that a late log must keep up it misses 5 s. Not run |
| Drop the silent follower from each copy's ISR, and replace the silent leader | The plan, given up on reading Kafka: a leader's watermark also waits for an unfenced replica outside the ISR that was caught up in the last 30 s. Each partition would need a new epoch, and so a new alignment. A dead driver would still stand for 9 s, and the return needs it |
| **Fence the broker early, with Kafka's own step** | Chosen. Leaders, ISRs, the driver and every round of calls then behave as they would after 9 s. A live broker's next heartbeat undoes it |
| The same after 0.5 s of silence | It might spare a frozen broker's link from degrading, but a pause of half a second would move every leader. After 1 s the link degrades anyway. Not run |

`Neighbours` asks the next two brokers every 100 ms while the standby is level. Both must report, after two failures or ten looks without an answer, and the controller must have had no heartbeat meanwhile
(`SilenceReports`). `SilentBrokers` has the guards. A broker that is really paused for a second is fenced; no timeout can tell that from a freeze.

## What went wrong

The first guard only kept a partition's last in-sync replica. A reader who had not written it found that an unlinked topic's `acks=1` writes could be lost to an election that stock Kafka would not hold,
and that a stall of several brokers could take an ISR below its minimum. Both now prevent it. So a standby with topics of its own on every broker gains nothing.

## Figures

`by-hand/routine_keeps_zero_loss.py`, 2 x 3 brokers 60 ms apart, at a load of 110 to 300 on 32 cores; and [2 x 48 on separate machines](synchronous-on-separate-machines.md). Each figure is one fault.

| Fault | Longest write, s | Level again after, s | At 2 x 48: fenced after; level again after, s |
|---|---|---|---|
| Kill | 1.19, 1.03 | 4.7; it never degraded | 0.4; 9.1 |
| Loss of power | 1.08 | It never degraded | Not run |
| Freeze | 1.19, 1.20 | 5.0, 6.2 | 1.2; 8.3, and 1.1; 18.5 |

The stall's target is met on 2 x 3, and was not measured at 2 x 48. That of 5 s is missed in one run of five there, and always at 2 x 48. One restart of the killed broker stalled a write for 3.2 s.
The sandbox's loss of power closes the port, which a real one does not. No sound broker was fenced in the two synchronous runs at 2 x 48.

`logs/standby_broker_dies.py` fails without the fencing, and without the guards, at that of the ISR's minimum.

## Left

1. A killed leader cannot say that it has handed over, so its successor has under a second for its first receipt. It could send `handedOver` itself as soon as it knows the route.
2. Nobody watches before the standby is `LEVELLING`, that is while the link is degraded, and a link at full size often is. A kill in such a period took Kafka's 9 s.
3. The protocol's simulation does not run the watch. It relies on a fenced broker being allowed to live on, as Kafka does.
