# A rejoin says that records beyond the cut had expired, and names some below it

State: fixed
Found by: a model that read the history after a random load, twice in one run on 2 x 3 brokers

After a lossless failover the old writer recorded the event `expired`: "Had deleted or compacted records beyond the cut". Its range was 692 to 784, and the cut was 1,163. The second time it was 1,163 to 1,571, with a cut of 1,948.
Each range begins where the old writer's own generation began. Both times the new writer had deleted its records past the cut before the rejoin.

Nothing was lost, and `lost` said 0. After a lossy failover the event might make `lost` call a whole list incomplete; that was not tried.

## Cause

`OldWriters#cut` looked in the writer's epochs for a sign that it followed the old generation. A log that starts past the cut has none, so it fell back to the start of that generation. 0.5.1 has the same.

## Fix

The stored cut names the epoch of its last record. If that is of the old writer's generation, the cut stands. The other two callers, for deleted topics, take the stored cuts already.

## Test

`logs/heads_at_failback.py` ends with a second failover, after which the new writer deletes past the cut. It failed without the fix.
