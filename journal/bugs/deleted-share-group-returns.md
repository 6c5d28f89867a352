# A deleted share group came back at the switch back

IDs: clients-7
State: fixed
Found by: a model testing consumers and groups

## How it showed

A share group was deleted on the new writer, so as to start over. After the switch back it existed, and its next member skipped 100 of 100 records.

## Cause

The old writer kept its share groups' state for ever.

## Fix

When the writer deletes a start offset, the standby notes it and deletes its own share group of that name through Kafka. Until then a promotion serves none of its members.
Deleting every share group of an old writer was dropped by reasoning: that would take those of its own readers.

## Test

`cases/groups/own_groups.py`.
