# The standby followed a loss that nobody had chosen

IDs: none
State: fixed
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

A log was shortened by hand while its broker was stopped, so Kafka held no unclean election. The standby dropped its copy's end if the topic allowed such elections. So it did in an idle log for which the operator had accepted an earlier loss.

## Cause

The setting counted as a word for every loss. And a word covered all earlier leader epochs, which in an idle log are all that it has.

## Fix

Only an election that was noted counts. The note of a choice now has a place that the log held afterwards, and a log that lacks it is doubted again (`DoubtedLogs`).

Ending the word once the standby has followed would be simpler. But a standby that loses power gets its suffix back, and would then close the writer's log.

## Cost

If a leader dies within about 200 ms of an allowed unclean election, its note may be lost, and the log then awaits `link accept-restore`. Two losses before the standby's first comparison still count as one. A topic that allows unclean elections still gives up what its last replica loses with its power or disk.

## Test

`logs/standby_keeps_what_nobody_gave_up.py`.
