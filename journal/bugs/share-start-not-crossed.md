# A share group whose start had not crossed skipped records at a failover

IDs: cli-2, 0.5.0 K18
State: fixed
Found by: a model testing clients and connectors

## How it showed

A Java share consumer with the default `share.auto.offset.reset=latest` began while the standby was behind, and was running when the writer died. It saw no error, and `rewound_groups` was empty.

| The standby | Never delivered |
|---|---|
| Behind in another topic only | 50 surviving records, and all 100 written after the failover |
| Cut off | All 100 written after the failover, also by an old group that had taken up the topic meanwhile |
| Fell behind only after the group had begun | None |

## Cause

A share group's start offsets cross as commits, and wait for the recovery point. With none on the new writer, Kafka began the partition at the log's end when the member was back, which can be seconds after the producers.

## Fix

As [for consumer groups](members-without-offsets.md), the writer notes where the group began, and that note does not wait. A leader for which Kafka has no start offset asks the coordinator (`ShareStarts`).
Without a note, a group that returns from the failover begins no later than the cut. It returns if one of its members comes with an old ID, or if any of its offsets had crossed.

Exempting the first start offset from the wait was dropped by reasoning: it can count a second of acknowledgements, whose results an `earliest` group would then lose.

A group whose note had not crossed is led back [as a consumer group is](members-without-offsets.md), with the same remainder. The note is written within a second of the first fetch.
If its members were all restarted too, nothing tells it from a new group. So for five minutes after the failover, new groups are led back too. One that comes later still starts at the end.

## Test

`cases/groups/share_start_not_crossed.py`. Without the fix its three groups skipped 150, 100 and 100 records. `degraded_link_fails_over.py` has the group that no member returns to. `by-hand/past_five_minutes.py` is expected to fail for one that comes later.

## Cost

One more hook. After any flip, a share group's first fetch of a partition that is new to it is repeated once. For five minutes from its return, a topic that it takes up begins just before the loss window.
