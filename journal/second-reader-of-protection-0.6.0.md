# A second reader of 0.6.0's protection

A model that wrote none of it tried to break the new levelling, degrading, drain and rejoin, and the upgrade. All runs are of b0134a27, so later changes to writes and connections are not covered.
They had 2 x 3 brokers on one machine, at a load of 110 to 220 on 32 cores. Each fault ran once, so the times show only the order of magnitude.

No failover that was called lossless lacked anything. There was no duplicate, no second writer and no wait without an end. Two lesser bugs are open:
[a death as levelling begins](bugs/standby-broker-dies-as-levelling-begins.md), and [the errors of an interrupted drain](bugs/drain-ends-with-a-misleading-error.md).

## The upgrade from 0.5.1

`by-hand/upgrade.py` ran with the new plan `degrading`: a synchronous link degrades and returns twice, switches over and fails over, all with both releases in the pair.
Its three synchronous failovers were lossless. Its checks of records, transactions, offsets, permissions, `lost`, the replay and `verify` held.

**The script failed all the same,** on one comparison: a switchover that 0.5.1 had stored now shows `"lossless": true`. [That is intended](bugs/switchover-says-not-lossless.md), so the script now leaves that field out. It was not run again.

## A random load with chosen faults

Seed 8121, a default link, `--combined`, and 156,000 acknowledged records in 543 s. Topics, offsets, permissions and logs' starts changed all the time. A checker read every replica's segments.

| Fault | Outcome | A probe's longest write, s |
|---|---|---|
| The line is cut for 11 s, and the writer dies as `LEVEL` is logged | Lossless | 4.8 |
| The same, and a standby's broker is killed as levelling begins | Degraded again, then lossless | 11.3 |
| One broker freezes, and may not be fenced | It left the ISRs. No degrading | 1.4 |
| The same, and it wakes as the writer dies | Lossless | 4.4 |
| Two of three freeze | Degraded, and returned | 1.8 |
| Three connections stall each way | No degrading | 0.8 |
| One broker stutters | No degrading | 0.6 |
| One broker is cut off from the writer alone | Degraded, and returned | 10.6 |
| The line is cut from the standby to the writer | Degraded, and returned | 2.4 |
| A failover back, straight after a switchover | Lossless | 5.0 |
| Two switchovers on a full line | Whole. Neither began a drain | 9.9 |
| The line is cut, and the writer loses power | Refused without `--accept-loss`. `lost` said that its list is incomplete | 12.0 |

The checker passed 21 of its 22 promises. It failed "lost twice" 130 times, all for the added probe, whose records had equal values and so looked like one.

A broker that only the writer cannot hear is not silent to its neighbours, so its partitions wait the whole 10 s. That is within the manual's bound, but its section on one failed broker does not name the case.

## The drain

With either driver killed in the drain, one cluster wrote, and each of 5,625 hot records was stored once, at its acknowledged offset. With all of the writer's brokers killed in it, the failover was lossless, and had every record.
Two more tries of that began no drain, and simply switched over. A first try was void, since `--combined` makes the driver the only controller. For that reason the random load killed no lone driver.

## By reading only

- A new driver stores a switchover's report as lossless whatever the protocol's version, and 0.5.1's `Verdicts#answer` and `Promotion#finish` take that for a failover's verdict. The first is asked only under an order to rejoin. I found no loss by it.
- A standby's broker that goes back to 0.5.1 after `LEVEL` knows no stored starts. A lossless failover could then show deleted records again, until the recovery point has passed them.
- `CopyReceipts` never gives up its second connection, although a writer that goes back to 0.5.1 takes it for another broker.
- The drain may take half of `--timeout` before the pause begins, so a hot partition's writes can wait longer than that flag says.

## Not done

- The new pacing of a degraded link under a lasting flood, and its letting go.
- A done copy that shrinks while the standby levels, by a loss of power or an unclean election.
- Levelling beside a stuck recovery point. In these runs the point may have caught up before each failover, so they do not show that the stored starts were needed.
- A driver or controller that dies during a rejoin; the upgrade's other plans, which take a node back; the drill's `chaos` profiles.

## Later: the bypass and the late raise

Another model that wrote neither tried to break [the bypass of a slow broker](round-a-gray-broker.md) and [the late raise](prepared-switchover.md), at 8c9884e5.
Four runs had 2 x 3 brokers, a default link, the random load above and its checker, at a load of 90 to 330 on 32 cores. They made 346,000 acknowledged writes, 16 switchovers and 11 failovers. Each fault ran once.

No lossless failover lacked anything. There was no duplicate, no second writer and no wait without an end. Two lesser bugs are open:
[a full line got a healthy broker bypassed](bugs/full-line-bypasses-a-healthy-leader.md), and [a rejoin's `expired` is wrong](bugs/expired-names-records-below-the-cut.md).

### The late raise

The links had 1,160 to 1,520 partitions, of which the load used about 100. Faults came 0.5 to 6 s after the new writer opened. The old writer's leader epochs were read at about that moment, to show that the raise had not ended.

| Fault | Raised by then | Outcome |
|---|---|---|
| The new writer dies | 1 of 1,460 | Lossless |
| The old writer's driver dies, its leaders move, and the new writer dies 4 s later | 600 of 1,473 | Lossless |
| The old writer's controller freezes between two slices, and the new writer dies | 201 of 1,484 | Lossless |
| A broker of each cluster dies | 200 of 1,518 | Protection returned |
| The old writer loses power | 201 of 1,161 | Nothing was lost, and protection returned |
| A failover that deposes the live new writer | 1 of 1,191 | Lossless |
| A switchover back, at once | None | Whole, after 6 s |
| One of the old writer's brokers is bypassed, and the new writer dies | 202 of 1,178 | Lossless |
| Both regions crash, and only the old writer returns | None | Refused without `--accept-loss`, as the manual says. 64 acknowledged records were lost, and `lost` listed them |

**The checker failed that last run on "running clients follow".** That failover opened with its partitions pending, and cut them in four rounds, the last after 95 s. One producer's sends expired after their 120 s, and pipelines stood for up to 195 s.
The load was about 300, and the controller said that its queue was overloaded. The restart had raised every epoch before the order, so the late raise was over. I did not find out whether anything but the starved machine made the cuts so slow.

### The bypass

The slow broker was frozen for 0.7 s of each 0.8. `status` named it after 11 to 14 s, in all five tries.

| Fault | Outcome |
|---|---|
| A switchover, and then another broker of the new writer dies | The slow one had joined every ISR within 7 s of Kafka's fencing. That ended the bypass |
| Another broker and the writer die together | Lossless, after 8 s. The bypass ended on the new writer, 20 s after the stutter |
| Two of three are slow, and the writer dies | Nobody was bypassed, which is a known limit. Lossless, after 17 s |
| A switchover, a crash of that region, a failover and a rejoin | It stayed bypassed throughout, and was back 7 s after the stutter ended |
| The driver dies and returns, the writer dies, and the new writer loses power 2 s after it opens | All from before the failover was kept |
| A full line | A healthy broker was bypassed, and the link degraded and returned |
| One of the standby's brokers runs 0.5.1 | Nobody was bypassed in 24 s. The epochs were raised early, and a failover 2 s after a switchover was lossless |

**The checker failed the run with that loss of power:** 196 acknowledged records were gone. All had been written in the 1.4 s before it, while the other region was dead. The guarantees except that case, and the checker does not.

### By reading only

- A note that a log was copied again stays until the replica is in sync, and empties it at each new leader epoch (`Absences#beforeFollowing`). A bypassed broker would then start that log from nothing just when a leader dies and it is needed. No run logged such an emptying.
- `ReplacedCopies#putBack` appends at the local epoch, so it would skip batches above an epoch that is not raised. It is safe only because every cut follows the raise.

### Not done

- More than three brokers, so two bypasses at once; a slow leader other than by a full line; a bypassed broker that is far behind, or is the driver.
- An old writer that loses power before the raise and must then be failed over to; unclean elections, an empty disk or an automatic failover before the raise.
- Traffic on most of a large link's partitions, and more than 1,520 of them.
