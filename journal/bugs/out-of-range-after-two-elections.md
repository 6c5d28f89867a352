# Groups read again from offset 0 after two unclean elections

IDs: 0.5.0 K88
State: traced; 15 of 24 answers are proven true, and the other nine were probably true when they left the broker
Found by: a model's [last check of 0.5.0](../last-check-0.5.md#on-the-final-code), in `chaos-small` with seed 8001. It showed again on 157b4def, in the secured drill with seed 8004

## How it showed

Groups were told that their offsets were outside the log, 22 times in the first run and 24 in the second, and started again from 0. The first run's records are gone.

## Cause

An ordered unclean election cuts a log below a group's commit. The coordinator's log is not elected uncleanly, so the commit outlives its records. A reader that checks no epoch then starts again by its own policy, as on stock Kafka.

The checker excused that only within 10 s of the moment when the replicas were in sync again. In the second run, at a load of 150:

| Seconds after that moment | What happened in one partition |
|---|---|
| -48 | The election cut the log from 409 to 398, below a commit of 408 |
| 4.8 | The group's coordinator had loaded. It was the last of five on one broker |
| 13.3 | The group was told that 408 is outside the log. It shares one connection with groups that were reading whole logs again |
| 14.2 | The first record since the election was acknowledged, at 398 |

So the log still ended at 398. All the late groups had one of the three coordinators that loaded last.

One guess was wrong: that a doubted log keeps the group waiting until the line is healed. In a staged case the answer came within a second of each election's end, with the line still cut.

## Fix

`Tears.beyond` also excuses a later answer, on proof that it was true: a record within the tear and below the position was acknowledged after it. The product is unchanged, so the fix costs nothing.

A first form excused any answer unless the log was seen to have regrown. A model that did not write it found that looser, since a log can regrow by markers alone, and asked for this proof.

On the second run's record, nine answers still fail the check. Each was noted at most 1.8 s after the last record below its position was acknowledged, while that client's fetches took 2 to 3 s.
The record does not say when a fetch was sent, so they cannot be proven, and the rule was not widened for them.

## Test

`TearsTest` has a case on either side. `by-hand/two_unclean_elections.py` stages the elections.
