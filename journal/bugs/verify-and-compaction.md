# `verify` excused real differences in compacted topics, and found a false one

IDs: ops-10, K81
State: fixed
Found by: a model testing the operator's tools, and one reading the code

## How it showed

With a batch removed from the standby's files, it passed a copy that lacked a tombstone, and one that lacked a value which only an aborted write followed. Keys beyond
100,000 passed unproven. After a change of `cleanup.policy` to `delete` it reported earlier compaction as a difference. It said that "the logs" were the same.

## Cause

Any later record of a key, and any tombstone, excused a missing one. Only the present policy allowed gaps.

## Fix

`Compaction` compares each key's last committed value. Where it needs a key's past, or has too many keys, it reads the partition again for a share of them. To fail on
unproven keys instead would have failed large, healthy topics. Brokers say which topics they have ever compacted.

It now says that it compares leaders, which is all that was promised. It still reads no follower.

## Test

`cases/replay/verify_compacted.py` and `ComparisonTest`.

## Cost

One more reading of a partition where tombstones differ, and about two for each 100,000 differing keys. A new call, `ListCleaned`.
