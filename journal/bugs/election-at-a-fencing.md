# An unclean election that the topic allowed closed the partition

State: fixed
Found by: a model that checked 0.5.1 against its promises

## How it showed

A leader was alone in sync, and was killed. Kafka elected a live follower as it fenced the leader, as the topic allowed. The partition then took no write, and showed `writer-short`. Under load 140 partitions closed at once.

## Cause

The controller [notes the elections that it allows](election-allowed-by-the-controller.md) in a hook on `appendWriteEvent`. Kafka's periodic tasks build their events elsewhere. The earlier test stopped its brokers in order, so a heartbeat made each election.

## Fix

The hook `PERIODIC_TASK` passes their plans through the same review. It looks the controller up as a task runs, since Kafka may schedule the first ones before its builder has returned.

Kafka builds a write event in three places, and Twinlog's own operations skip the review too:

| Way | What the guards need of it |
|---|---|
| `appendWriteEvent` | All is reviewed |
| Periodic tasks | Fencing and the five-minute unclean election elect, and both were missed. None makes a topic or changes a permission, so the other three guards have nothing to see. The refusal of an unclean election on a standby has a hook of its own |
| A controller's activation | Only the bootstrap's records, which have their own hook, and come before any link |
| Twinlog's operations | `SilentBrokers` fences only where every link mirrors, so it can make no election that needs a note. If it ever fences on a writer, it must call `notedIfAllowed` |

A hook on the event's constructor would have covered the first three at once, but would have put the bootstrap's users through the guard on permissions.

## Test

The last step of `cases/logs/undone_election.py`.
