# An added topic never joined once its writer had deleted past its copy

IDs: none
State: fixed
Found by: a model that staged [another bug](relink-over-unproven-records.md)

## How it showed

A topic came back to its link, and the writer's log began beyond the end of the old copy. The copy stayed as it was. By reading, the same happens when retention overtakes any first copy of an added topic.

## Cause

A copy gives up records only once a beat has shown that a failover would keep what came before their deletion. No beat speaks of a topic that is joining.

## Fix

Such a copy follows the writer's start at once. A failover keeps it closed anyway.

## Cost

None.

## Test

`logs/standby_keeps_what_nobody_gave_up.py`.
