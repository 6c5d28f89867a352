# A switchover undid acknowledged resets and deletions of share groups

IDs: cli5-2
State: fixed
Found by: a model testing clients and connectors

## How it showed

Groups were reset from 100 to 10 just before a switchover. Afterwards 9 of 300 stood at 100, and skipped 90 records. Deleted groups came back too.
For some seconds the new writer listed no offset or an old one, and did not find a group that was to be deleted.

## Cause

Only a sweep put start offsets where they cross, and a switchover waits one second for it. Listings and deletions of groups did not wait for the offsets that had crossed.

## Fix

A reset or deletion is answered only once it is among the offsets that cross. After the fence it gets a retriable error (`ShareChanges`). The sweep writes nothing over a change that came meanwhile.
Listings and deletions wait until the crossed offsets are in force.

A deletion that meets the fence may have crossed all the same. Its retry was then told that there is no such group. A note that crosses now precedes each deletion, and goes when the deletion is confirmed.
While it stands, "no such group" is answered as success. Acknowledging in the fence instead would not do: Kafka deletes in steps, and the fence can refuse the second.

## Test

`by-hand/share_orders_at_a_switchover.py`, also with `BULK=300`. It is a race.

## Cost

One more write for each such order, and two for a deletion.
