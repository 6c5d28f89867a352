# A short log opens, and a sound one stays closed

IDs: logs-4, logs-5, logs-6, core-2, K74
State: fixed
Found by: a model testing logs and the recovery point

## How it showed

A standby that was short of the point opened and tore transactions, if it had once quarantined those offsets or allowed unclean elections. An old disk opened with
its dropped suffix. After a purge, or a loss of power in both regions, a switchover left sound partitions closed on both clusters.

## Cause

A mark never goes down, also when the writer loses its records. The cut took any quarantined range for the excuse, and compared offsets without epochs.

## Fix

A log opens only if it holds its mark's offset and epoch, or a later epoch. When an alignment finds that the writer lacks a mark, the standby stores the place to reach
instead (`LostMarks`). That goes by the writer's log and not by a truncation, since a standby that lost power too drops nothing. Records of earlier generations
beyond the mark are cut. `unclean.leader.election.enable` counts only if it is turned on after the promotion (`UncleanSettings`).

The mark of an empty log names its leader's epoch. In place of a flag on such marks, an empty copy deletes its segments, so that no crash brings back a last record.

## Test

The cases `short_standby` and `writer_loses_tails` fail on 0.3.0. In the log simulation `opened-holds-mark` fails at seed 4 without the rule, and seed 36 never
converges without the stored places.

## Cost

One more commit for an alignment that finds lost marks. A topic that always allowed unclean elections now needs an operator when it is short.
