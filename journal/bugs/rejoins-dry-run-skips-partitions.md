# A rejoin's dry run said that nothing would go from partitions that it could not see

IDs: tools-4
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

With a broker of the old writer still down, the dry run exited with 0 and missed 70 records.

The first fix left a race, which failed a CI run on a slow machine. A dry run that had waited for the broker said "No records would be truncated" of 20 records. On two busy cores that happened at 2 of 5 starts of the broker.

## Cause

It added up what the leaders found, and a partition without a leader on either cluster added nothing.

The first fix looked only at the driver's metadata. A broker that has just started can hear of its election later than the driver, and meanwhile answers that it leads nothing.

## Fix

It names such a partition and waits for it, as the rejoin itself does. It gives a report only if each partition that both clusters have is in some broker's answer. After a minute the command gives up, and says that nothing was changed.

A wrong guess was that the broker's start had outlasted that minute. It took 22 to 27 s on those cores.

## Cost

No dry run while a partition is offline.

## Test

`replay/reports_around_a_rejoin.py`, and `ScenarioTest#aRejoinsDryRunGivesNoReportUntilEachLeaderHasAnswered` for the race.
