# A share group whose start had not crossed skips records at a failover

IDs: cli-2
State: open
Found by: a model testing clients and connectors

## How it showed

A Java share consumer with the default `share.auto.offset.reset=latest` began while the standby was behind, and was running when the writer died. It saw no error, and `rewound_groups` was empty.

| The standby | Never delivered |
|---|---|
| Behind in another topic only | 50 surviving records, and all 100 written after the failover |
| Cut off | All 100 written after the failover |
| Fell behind only after the group had begun | None |

## Cause

Read, not confirmed by a change. A share group's start offsets cross as commits, and wait in `WaitingCommits` for the recovery point. The first waits too, though it vouches for no result.
With no offset on the new writer, `ShareGroups.awaitsOffsets` is false. Kafka then begins the partition at the log's end when the member is back, which can be seconds after the producers.
By the code, the same holds for a new topic or partition of an old share group. That was not run.

## Fix

None has been tried yet. The tester pointed to what [consumer groups have](../groups-without-offsets.md) and share groups lack: their first offset could be exempt from the wait, as a noted start is, and a member that returns under an old ID could be led back as `Starts` and `Returns` do.

## Test

`cases/groups/share_start_not_crossed.py`, expected to fail. It stages the cut line, not the backlog. It is marked as a race, since a fetch that reaches the new writer before the first record skips nothing.
