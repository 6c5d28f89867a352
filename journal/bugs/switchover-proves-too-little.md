# A switchover handed over to a standby that would then cut below the final point

IDs: none; it is the last defence for several bugs of the logs
State: fixed
Found by: a model reading the causes of the losses at switchovers

## How it showed

After `accept-restore`, a switchover exited 0 and kept 16 of 105 commits.

## Cause

The standby showed only that it had replicated up to the final point. The cut then went by other facts.

## Fix

`Rehearsal` runs the cut as a dry run before the handover. If a partition would stay closed or end below the final point for 2 s on end, the writer
reopens, and the command and the history name it. Before the cause in the logs was mended, the run above ended with "t-0: it would be cut at 31 of
210", and nothing was lost.

The first form needed an answer from every broker, so a frozen one that led nothing made the switchover time out. It also took a broker whose metadata lagged for an unfit one.

## Test

`UnattendedTest`. In the simulation one standby in thirty would cut short, and `SWITCHOVER_LOSES_NOTHING` fails if the rehearsal hides that.

## Cost

One more round to the standby's brokers within the pause. A silent one that leads no partition adds 1.6 s.
