# A switchover leaves a new share group behind

State: fixed
Found by: a whole run of the suite, at 99cadfd2

## How it showed

A share group first read two seconds before a switchover of an asynchronous link. The new writer did not list it within a minute. Such a group starts anew by its reset policy, so with `latest` it might skip records; that was not run.

## Cause

A switchover gave share groups one second to have their start offsets noted, and otherwise took the last note. That step took 1,005 ms, and the old writer's log had no note of this group at all.
It ran out in two of the next six runs, and took 843 ms in one that passed.

It waited in Kafka's `describeShareGroupAllOffsets`, which also asks each leader for the lag. By reading, Kafka 4.3 and 4.4 date that request by the monotonic clock and expire it by the wall clock. So one that must wait for its
connection fails at once, and is repeated after about a second. Without the agent, on an overloaded machine, a first description took 2,404 ms, and the next two 32 and 24.
The same description shows a share coordinator's error as "no offset".

## Fix

| Option | Finding |
|---|---|
| Wait longer | Each such switchover would pause for a second more, and a slower one would still lose the group |
| Wait only for a group without a note | A group with an old note would get acknowledged records again, for as long as its state had been unreadable |
| **Read the share coordinators directly (`StoredStarts`), and hold the final point until every group is noted** | Chosen. In two switchovers under load the step ended after 145 and 46 ms. Coordinators now work side by side, and the driver's retry joins the work under way |

So a switchover times out while a partition of `__share_group_state` that a linked group uses has no leader. A failover does not wait for it.

Kafka stores a start offset only with the next acknowledgement. So a group's last acknowledged batch in each partition still comes again, even if it was idle. Kafka's full read of the state would tell, but it also writes a leader epoch.

## Test

`cases/groups/own_groups.py` is strict again. `share_state_away_at_a_switchover.py` stops the broker that holds the state.

## A case that failed once

In one whole run, the second member of `share_acknowledgements.py` read nothing in 120 s, before any flip. Java's share consumer asks for more records at each poll that finds none. If records arrive at that moment, it fetches on
while the application holds them. So the first member can take the records that were meant for the second, and that case locks them for ten minutes. Without the agent, a consumer that polled without pause fetched on in 15 of 20 tries.
That this is what happened in that run is inferred: its logs show no fetches. One member now takes both records, and acknowledges only the second. A model that did not write the change found it as strict.
