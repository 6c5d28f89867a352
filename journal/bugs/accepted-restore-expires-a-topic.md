# `link accept-restore` lets a newer topic's only copy expire

IDs: ops-2
State: fixed
Found by: a model testing the operator's tools

## How it showed

The writer came back from a backup that was older than a topic. After `link accept-restore` the history said that the writer had deleted it. Its records were in no quarantine, and went when the kept copy's time was up.

## Cause

Once the restore was accepted, every topic that the writer lacked counted as deleted. Before that, `link accept-deletion` dropped such a topic without saving it.

## Fix

From the acceptance until the standby's rejoin has ended, a copy is set aside only if the writer says that it deleted that topic. The rest go to quarantine, as after a failover. `link accept-deletion` saves a restored writer's orphan there too.

## Cost

A topic that is really deleted during that rejoin may go to quarantine in place of a kept copy.

## Test

`cases/links/accepted_restore_lacks_a_topic.py`. On 0.5.0 both topics are missing from the quarantine.
