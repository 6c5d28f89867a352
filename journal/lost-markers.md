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

Under version 2 the epoch tells. Under version 1 the leader sends the times of the producer's last 64 markers, from the 200,000 offsets before the open records. The coordinator lays them against that epoch's transactions in the partition, in order.
A marker fits a transaction if it was written between the decision and the completion, give or take a second and whatever the call shows of the two clocks. Every alignment that fits counts, and a marker is written only if all agree.
Where both logs reach back to the epoch's start or to a pause, that is a count, and exact. `CareerTest` checks on 20,000 seeded histories that the true outcome is never ruled out.

The standby's note of a dropped commit marker decides the rest. It is not used after an accepted restore, which gives up the commit's other parts and its decision.

## Wrong guesses

That every earlier transaction has left a marker in the log. A model testing the fix saw that a topic which was made again breaks the count, so that an open transaction passed for an earlier commit.
The count now begins anew at a gap in the producer's sequence numbers, at a marker that may itself have been written again, and in the offsets log at each election.

That a late marker is harmless to the standby. Its finder of recovery points matches markers to commits by counting, and would have given this one to the producer's next commit. That was seen by reading.
It now leaves any marker that ends records from before an election to a round.

## Cost

After such an election, a producer with an open transaction waits in that partition for a sweep, 250 ms apart, and for one reading of its coordinator's log. If that does not decide, it waits for the standby too: 10 s at most, unless the link's writes wait anyway.
A commit that straddles any election or switchover joins the recovery point only by a round. None of this was timed.

## Left

- A version 1 transaction without the standby's note is unproven if its coordinator's log has been compacted since, or if transactions of both outcomes fit.
  If its producer has no other under way there, it stays open and fails `check`. Kafka's tool can only abort it. Otherwise it shares that one's outcome, and the history names it.
- So is a busy version 1 producer's last transaction, if the coordinator's log may have lost its end too.
- An earlier transaction that only added the partition, and whose marker is gone, still shifts the count.
- The standby notes no dropped markers of offsets.
- A loss that neither the disks nor Kafka's election show is found only when the standby compares. The producer may have written by then.
- A writer that has no standby yet stores no doubt, so a second election before the repair ends the hold.
