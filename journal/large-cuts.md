# A large cut does not wait for the quarantine

## The problem

With one standby broker down for 16 s, 1.5 GB lay beyond the recovery point. A failover kept those partitions closed for 18 s while
it was copied into the quarantine, at 100 MB/s. About 6 GB would have passed the limit of 60 s.

## Options

None of the losers was built.

| | Why not, or why |
|---|---|
| Copy faster | Three replicas must still write every byte, so the time still grows with them |
| Stop fetching far beyond the point | Those records may be the last copy, and the point needs them to move again |
| Quarantine them during the stall, in case | It doubles the standby's writes just when it is short of a broker |
| Truncate only in memory, and the file later | After a restart the suffix would be back, unless every start applied a note first |
| A successor topic, as for [deleted topics](deleted-topics.md) | The cut's own segment would be copied on the metadata thread, which delays every partition |
| **Each in-sync replica keeps the range as files, and one stores it afterwards** | Chosen |

Kafka deletes the segments after a cut, so hard links keep them. But it truncates the cut's own segment in place, and with segments of 1 GiB that one
usually holds the whole suffix. So links alone gain nothing. Each standby replica therefore rolls its segment once the cut has stood still while
8 MiB arrived. What a failover copies locally is then about 16 MiB or four seconds of a partition's traffic, whichever is more, however long the stall.

The rule stays that a range is on two brokers, and named in the replicated journal, before any replica truncates. If too few replicas can hold it, it is
stored first, as before. So are ranges under 4 MiB, and a rejoin's suffixes, where no client waits.

## What is not known

The test shows the files, the rolled segments, and a complete quarantine after the leader has died. The failover has been [timed](bugs/large-cut-is-untimed.md), but not against the old one.
A standby that is catching up moves its cut through segments that were never rolled, and may copy up to one whole segment a partition.
