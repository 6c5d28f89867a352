# A standby that dies in a switchover

## The problem

The old writer waited for the whole `--timeout`, 30 s by default, before it reopened or took the link back. The target for a switchover with any one fault is a pause of 10 s.

## Options

| Option | Verdict |
|---|---|
| A default timeout of 7 s | An overloaded pair needs more, and that is when an operator wants to move. Not run |
| The driver's news, which counts as silent after 3 s | It passes through the other driver, and each call is given up after 2 s. So a dead driver or a slow region would look like a dead region |
| The drivers' own greeting | My first form. It is answered on the driver's thread, and a broker whose thread is stuck stays the client's choice, so a busy driver would have looked dead |
| A refused connection | A silent region refuses none |
| **Greet any broker twice a second, and count the greetings since the last answer** (`PeerSilence`) | Chosen |

- The limit is a fifth of the timeout, and 6 s at least. So a longer `--timeout` is the way on for a standby that really stalls for longer.
- An answer counts for 6 s after its greeting. Counting greetings, and not time, keeps a stall of the writer's own process from being held against the standby.
- Silence only brings forward what the timeout did. Reopening is still a compare-and-set against the handover, and a take-back still needs both seals and no lease.
  A new writer behind a cut line has a lease from the witness, and keeps the link.

## What the tests found

| Test | Result |
|---|---|
| `SilentStandbyTest` | The standby dies at each 20 ms until it opens, in both modes. Writes pass again within 9 s, degrading included. Stalls of 5 s in a row, and one of both clusters, end no switchover |
| The random runs | A new promise, `NO_LONG_PAUSE_FOR_THE_SILENT`. `SILENCE_IS_SLOWNESS` breaks it at seed 23. It covers only the time before the handover |
| `by-hand/standby_dies_in_a_switchover.py`, at 600 ms and `--degrade-after 3s`, on an overloaded machine | Frozen before the handover: open after 6.1 s, and written after 10.9. After it: 8.8 and 9.4. It is not in the suite, since its signal races with the line |

The new promise's first form failed twice for the simulation's own reasons: a driver whose metadata lagged behind its own reopening, and a pause that a second one cut short while its timers stayed held.

**The greetings moved the random draws, and an old story then failed:** a frozen broker of the standby that leads nothing. The final point is sent to any broker, and had by luck never gone to that one. If it does, the call waits for 15 s.
It was then sent once more after 2 s, and the standby's driver does the work once for both. That [was not enough](bugs/switchover-calls-meet-a-frozen-broker.md).

The drill now rejoins a cluster whose switchover was taken back, requires that this drops no record, and orders it again.
In one such drill on 2 x 3 brokers, at 60 ms on an overloaded machine, each cluster in turn was frozen for 11 s at its cut. Both switchovers were taken back, and every promise held.
The first reopened 8.0 s after its fence, but **the write gap was 13.2 s**. I take it that clients had already been sent ahead, and waited on silent sockets until the region woke; they were not traced.

## Faults that still pause writes for over 10 s

By reading, but for the drill above.

| Fault | Pause |
|---|---|
| The standby loses its controllers' quorum, and its brokers answer | The timeout |
| A leader on the standby dies before it has the final point | Kafka's session of 9 s, and the election |
| The new writer goes silent, with clients already sent to it | Their request timeout, as in [any silent region](many-dead-brokers.md) |
| The new writer dies after its first lease | It is a dead writer, so until a failover |
| The standby dies after the handover, and the witness or the old driver too | Until a failover. That is two faults |

## Checks of the simulation that changed

A second model read each, and the last change of `SimSchedule` (6382bae6), which it found stricter.

| Check | Change |
|---|---|
| `SimStamps` | **Stricter again.** A restored writer that replaces a standby without a link is excused only if the witness has restarted since the standby's last word. The seed that had failed is gone: with no exemption at all, none of the first 40,000 needs it. So `LostStampsTest` stages it |
| `SimReceipts` | **Looser.** Seeds 3839 and 4799 blamed a lossless failover for a topic whose first copy had been given up, and which had left the link. It now expects only the names that the standby's link has |
| `OneWriterIT`, outside the simulation | The switchover whose new writer is killed has `--timeout 150s`, so that its operator still has 30 s before a take-back |

`LostStampsTest` also shows that `link replace-standby` ends the stamps' protection even if the witness remembers: the new standby names a stamp of 0, and the backup then writes. No other copy is left to choose.

Seed 30730 found [a real fault](bugs/restored-standby-in-a-later-generation.md).
