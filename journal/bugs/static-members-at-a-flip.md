# A flip ended static members that had no duplicate

IDs: libs-4, libs-5
State: fixed
Found by: a model testing clients and connectors

## How it showed

Up to 17 of 30 members that were restarted during a switchover died of `UNRELEASED_INSTANCE_ID`. A classic one died of `FENCED_INSTANCE_ID` when a lossless failover fell between its join and its sync. Neither was tried on stock Kafka.

## Cause

The new writer had the instance ID's earlier holder. Its leaving had been refused in the pause, or it had been replaced only in memory.

## Fix

While the holder has not been heard since the flip, the other is asked to retry, and the holder's session is shortened (`UnheardMembers.awaitHolder`).
The finder proposed to make the classic member join afresh at once. That would let an instance that had really been fenced push out the live one.

**Cost:** the successor waits up to 7 s. **Left, by reading:** a commit of such a classic member in that time is still fenced, and Streams' static members are not covered.

## Test

`cases/clients/static_member_restarted.py` and `static_member_fenced.py`. Both fail on 0.5.0.
