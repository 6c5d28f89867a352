# Groups read again from offset 0 after two unclean elections

IDs: 0.5.0 K88
State: not shown to be Twinlog's; why the drill did not excuse it is inferred
Found by: a model's [last check of 0.5.0](../last-check-0.5.md#on-the-final-code), in `chaos-small` with seed 8001

## How it showed

Groups were told 22 times that their offsets were outside the log. In the one partition that was traced, an ordered election had cut the log from 618 to 602, below a commit of 610. That run's records are gone.

## Cause

The drill's two elections were staged in one partition of a default link, with a commit of 15 and a log that the first cut to 10. The answer was true: the log ended at 10 on both clusters.
The coordinator's log is not elected uncleanly, so the commit outlives its records. A reader that checks no epoch then starts again by its own policy.

The checker excuses that if the position lies within the tear, and the answer comes within 10 s of the last election's end (`Tears.beyond`). By reading, the tear must have covered 602 to 618,
or the rule on acknowledged records would have broken too. That leaves the time, on a machine whose load was 484. A stock group also stamps the answer only after a further look-up.

One guess was wrong: that a doubted log keeps the group waiting until the line is healed, which the drill does after the fault has ended. In the staged case the answer came within a second of each election's end, with the line still cut.

## Fix

None. The checker's limit was left as it is. The other 21 cases cannot be traced any more.

## Test

`by-hand/two_unclean_elections.py`, run once.
