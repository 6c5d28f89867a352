# A transaction coordinator whose log was emptied never settled

State: fixed
Found by: `flips/new_writer_loses_power.py`, in about one run of twenty. Release 0.5.1 has it too

## How it showed

After a promotion, one coordinator's transactional producers waited for good. `check` said `transactions-unsettled`, "had lost the end of its log", and the recovery point stood still.

## Cause

A rejoin sets a cluster's own transactional IDs aside, and notes where the log then ended. A log that is later found shorter is retired again, and the note renewed.
An empty log got no note, since it has nothing to lose. So when a loss of power took all of a young log, the old note stayed, and the log was short of it for ever.

## Fix

An empty log replaces a note that it does not hold. 0.5.1 reads that note as held. No other note skips an empty log, by a search of the comments only.

## The search, and its wrong guess

The first failure kept no logs. We guessed that the kill had landed inside the promotion, and staged 34 runs: kills 0 to 3 s late, own logs and shadows whole, torn or empty, and the news before or after the restart. All passed.
The 18 that chose what was lost, or when the news came, all but one used a pair's first switchover, to save time. That has no rejoin before it, and so no note. The others left the loss to chance.
We forced the kill's moment anyway, and made the failure print what `check` said. The next failure's message named the cause.

## Test

The case's second part now empties that log. It then fails on 0.5.1, with that message.
