# Fixes and promises with no check

IDs: K67
State: fixed; open for the loose checks under "Left"
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

Nothing in the suite guarded what the table lists. An independent reading later found some checks loose.

## Cause

Each needed a program or a fault that the sandbox lacked, or was never written.

## Fix

| What | Its check |
|---|---|
| The stall at a new login; the witness without DNS | `ConnectionsIT` |
| A reader's share of calls; a write without rights leaves no trace | `CallServerTest`; `FenceTest`, `SharedProducersTest`, `SequenceGapsTest` |
| `equal-node-ids` | `RestingLibrdkafkaIT` |
| The Go clients | `FranzGoIT` speaks in that library's name, and `FollowingScopeIT` sends every request type |
| Flink and Connect | `FrameworksIT`, `replay/flink_steps.py`, `producers/connect_source.py` |
| A rolling upgrade | [By hand](../upgrade-from-0.3.1.md) |
| A commit in flight at `link create` | `links/commit_in_flight.py`, and the simulation's `NO_DRAIN` and `STUCK_COMMIT_UNNAMED` |
| The `early-deletion` event | `EarlyDeletionTest`. It fails if the event's ID is not the one that a failover looks for |
| A restored writer under load | `links/restored_under_load.py`, which passed three of three runs. It fails if the operator chooses the backup instead. No rule of the product was taken out |
| Deleting a share group's offsets of one topic skips nothing in another (blink3-2) | `groups/share_start_not_crossed.py`. It fails if the deletion's note counts for every topic |
| The expected failure of `own_positions.py` excused more than its bug | It now requires all new records, and all results from outside the loss |
| `link export` and `link apply` on a secured pair | `platform/export_and_apply.py` is now secured, with all its earlier checks. A monitor may export and not apply. A second model read the change, and found it stricter |

## Left

- `commit_in_flight.py` also passes if rounds overlook that commit, probably since the partition that refuses its marker gives no mark either. Only the simulation needs the rule.
- `SessionsIT` was read to pass without the rule that a fenced writer answers a stable group's heartbeat.
- `results_lost_with_their_start.py` and `results_on_an_absent_broker.py` pass without reaching their fault if a sweep marks the results just before the kill. They then say so. Failing there
  would make them fail at random. Both reached it in the one run each that we looked at.
- The suite runs `start_behind_the_records.py` only with a restart of the standby, and `results_lost_with_power.py` only with an old group. `NO_RESTART=1` and `YOUNG=1` give the other forms, which each passed one run by hand on 0.3.1.
- No case expects [blink3-1](results-lost-with-power.md#cost), which is a cost and no wrong answer.
- No real broker has been seen to write `early-deletion`.
