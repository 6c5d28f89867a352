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
