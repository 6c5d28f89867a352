# Writing lost markers again

## The problem

A writer's log can lose a transaction's marker and keep its records. Kafka then ends them with the producer's next transaction. A lossless failover aborts that one, and so [tore a confirmed commit](bugs/hanging-at-a-lossless-failover.md).
With no failover at all, a next commit showed aborted records.

## Options

All were judged by reasoning.

| Option | Finding |
|---|---|
| Judge at the failover, as before | Too late once the next transaction has written: one marker ends both |
| Let the standby be level only without such transactions | Then only a lossy failover is left, which loses more |
| Ask after every election | Every clean election would hold all open transactions for a round of calls |
| Under version 1, take the producer's last decision that lists the partition | Commits records that nobody committed, if the coordinator's log lost their adding, or the partition lost several transactions |
| Abort what cannot be proven | Tears a commit before anyone has been told |
| **Hold the producer in that log from an unclean election on, and write the marker that the coordinator's log or the standby proves** | Chosen |

## Which transaction is it?

Under version 2 the epoch tells. Under version 1 it may be any transaction of that epoch which listed the partition. So the coordinator's log proves an outcome only if it has them all, cannot have lost its own end, and they all ended alike.

The standby's note of a dropped marker, of a commit or [an abort](bugs/dropped-abort-is-committed.md), decides the rest. It is not used after an accepted restore, which gives up the commit's other parts and its decision.

## Wrong guesses

That version 1 transactions could be told apart by laying the producer's earlier markers against the coordinator's log, by count and by time. That passed 20,000 seeded histories and a real unclean election on three brokers.
A model testing the fix then showed five wrong outcomes in twenty minutes (marks-1 to -5):

| What the model of it had left out | What happened |
|---|---|
| An earlier marker is gone too, as in a topic that was made again | After a plain kill an open transaction was committed, or aborted |
| A marker that was written again has a late time | An aborted transaction was committed at the next loss |
| Only 64 markers were compared, and a busy producer's times fit several places | It was held for good, although it had only ever committed |
| A coordinator that lost its end issues an epoch of version 2 twice | A dead instance's part was committed. The decision must now list the partition |

Counting only across unbroken sequence numbers mended the first in part, and missed a transaction that had only added the partition. So the counting is gone, a plain kill sets nothing off, and nobody is held without hope of proof.

That a late marker is harmless to the standby. Its finder of recovery points matches markers to commits by counting, and would have given this one to the producer's next commit. That was seen by reading.
It now leaves any marker that ends records from before an election to a round.

That a completion proves its epoch's outcome once compaction has removed the decision, and so the list of partitions. A coordinator's log that lost its end issued an epoch twice, and after a compaction and a restart the dead instance's record
was committed (`epoch_issued_twice.py`). Such a completion now counts only if that log cannot have lost its end.

## Can it be prevented?

While the link holds its answers it is: a coordinator hears of its marker only once the standby has it. So this takes a degraded or asynchronous link, and a fault in which Kafka itself loses acknowledged writes.
Without the agent and with no failover, the same two lost markers left one commit hanging for good, and the other torn by its producer's next abort (`STOCK=1`). A failover only adds that the hanging part is aborted, and named.

| Option | Finding |
|---|---|
| **While degraded, every replica syncs its log before a version 1 marker is answered** | [Built](bugs/marker-lost-with-the-power.md). It does nothing at an unclean election |
| The producer's next transaction waits until the standby has the marker | That is `--degrade-after never`, for transactions |
| The failover is not lossless while such a part is known | The lossy one aborts that part too, and every commit beyond the recovery point with it |

## Checks

`by-hand/markers_lost_at_an_election.py` passed on three brokers a side: a real unclean election took markers of commits and aborts of both versions, and a lossless failover followed. So it did after a backup was restored and accepted.

## Cost

After such an election, a producer with an open transaction waits in that partition for a sweep, 250 ms apart, and for one reading of its coordinator's log. If that does not decide, it waits for the standby too: 10 s at most, unless the link's writes wait anyway.
A commit that straddles any election or switchover joins the recovery point only by a round. None of this was timed.

## Left

- A version 1 marker without the standby's note is not written again if its epoch has had both outcomes in the partition, has a transaction under way there, or began before a flip or a compaction of its coordinator's log.
  Nor is it after a loss of power, which may have shortened that log too. On a synchronous link such a marker has either crossed or been synced, or else [its decision has](bugs/adding-lost-with-the-power.md). The history names it, and `check` fails while it hangs. Its producer's next transaction takes it in, and a lossless failover aborts it.
  `version_1_marker_that_never_crossed.py` is the expected failure of both.
- A lossless failover [can still commit](bugs/epoch-issued-twice.md) a dead version 2 instance's part, if its coordinator's log issued the epoch twice and then had another election. `check` fails beforehand.
- The standby notes no dropped markers of offsets.
- A loss that the disks do not show, and that nobody chose, is found only when the standby compares. The producer may have written by then.
- A writer that has no standby yet stores no doubt, so a second election before the repair ends the hold.
- A version 1 transaction that lost nothing can be named as `unproven` too, if it was open at such an election or restore. Nothing tells it from one that has taken an earlier one in, so the event only says that a marker may have been lost.
  The first expected failure has that too.
