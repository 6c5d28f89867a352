# Group offsets after a long outage

## The problem

After an hour without its standby, the writer compacts `__consumer_offsets` again, and the standby copies that shadow anew when it
returns. Its coordinators then rebuilt their ledgers and took every offset that a ledger lacked for deleted.

But compaction keeps only a group's last commit. If a transaction wrote that, it counts only once the recovery point covers it, which takes
as long as the whole backlog. The commit that the point does cover is gone from the shadow. So for that time an exactly-once pipeline had no
offsets on a standby that was still promotable, and after a failover it would start from `auto.offset.reset`.

This was found by reading. The first guess was a window of seconds, while the shadow itself is half copied. `LongOutageIT` shows the longer
one: on the earlier code, the group's offset disappears from the standby.

## Options

| Option | Verdict |
|---|---|
| Wait until the shadow is level with its source | Misses the longer window, and only the shadow's leader knows it, in memory. |
| Delete only on a tombstone | Groups that were deleted during the outage would stay for good. |
| Copy nothing until the point has caught up | Groups that began during the outage would have no offsets. |
| Let earlier copies stand in while the shadow has a gap that the point does not cover | Chosen. |

In normal running both cleaners stay below the point, so a gap above it shows the outage in the log itself, to any coordinator and after any
restart. A half-copied shadow that has passed the point but shows no gap above it yet is still taken for whole.
