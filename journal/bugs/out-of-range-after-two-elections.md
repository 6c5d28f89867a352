# Groups read again from offset 0 after two unclean elections

IDs: 0.5.0 K88
State: traced; the answers were true, and the drill's checker was wrong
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

`Tears.beyond` now asks whether the answer was true, and not when it came. The position must lie within the tear, and no record that reaches it may have been acknowledged more than 10 s before the answer.
That is stricter during an election, where any answer used to pass. It is looser afterwards only for a log that is still short. The product is unchanged, so the fix costs nothing.

## Test

`TearsTest` has a case on either side. `by-hand/two_unclean_elections.py` stages the elections.
