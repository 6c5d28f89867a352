# Fixes and promises with no check

IDs: K67
State: open
Found by: a model testing release 0.3.0 by reading its tests

## How it showed

Nothing in the suite guards the stall at a new login, the witness without DNS, two fixes of authorization, or a commit in flight at `link create`. Nothing ran a rolling upgrade, Flink, Connect or the Go clients, or a restored writer under load.

## Cause

Each needs a program or a fault that the sandbox lacks, or was never written.

## Fix

In part. `FranzGoIT` speaks in that library's name, and `FollowingScopeIT` sends every request type. A model testing the core ran two links and losses of power under random load, outside the suite.
`ConnectionsIT` guards the stall at a new login and the witness without DNS. `CallServerTest` guards a reader's share of calls, and `FenceTest` that a refused write makes no direct producer. The rolling upgrade is [run by hand](upgrade-from-0.3.0.md).

`SharedProducersTest` and `SequenceGapsTest` guard that a write without rights leaves no trace, and `RestingLibrdkafkaIT` the `equal-node-ids` warning.
`cases/links/commit_in_flight.py` shows that a commit in flight at `link create` crosses whole. It also passes if rounds overlook that commit, probably since the partition that refuses its marker gives no mark either.

Still without a check: that rule on real processes, the `early-deletion` event, Flink itself, and a restored writer under load.

## Test

None: this is a list of missing tests, and no wrong result.

## Cost

None.

## What an independent reading found loose

- The suite runs `start_behind_the_records` only with a restart of the standby, and `results_lost_with_power` only with an old group. `NO_RESTART=1` and `YOUNG=1` give the other forms, which each passed one run by hand.
- `results_lost_with_their_start` and `results_on_an_absent_broker` can pass without reaching their fault.
- The expected failure of `own_positions` excuses more than its bug. No case guards blink3-2, and none expects blink3-1.
- `commit_in_flight` and `SessionsIT`'s heartbeat in a fence pass with their rules taken out.

Since that reading, `shared_producer_id` asks for the idle producer's epoch with the link too, and `connect_source` excuses no skipped or repeated record.
