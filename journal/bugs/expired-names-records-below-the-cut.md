# A rejoin says that records beyond the cut had expired, and names some below it

State: open
Found by: a model that read the history after a random load, twice in one run on 2 x 3 brokers

After a lossless failover the old writer recorded the event `expired`: "Had deleted or compacted records beyond the cut". Its range was 692 to 784, and the cut was 1,163. The second time it was 1,163 to 1,571, with a cut of 1,948.
Each range begins where the old writer's own generation began. Both times the new writer had deleted its records past the cut before the rejoin.

Nothing was lost, and `lost` said 0. After a lossy failover the event might make `lost` call a whole list incomplete; that was not tried.

## Cause

By reading, and not traced. `OldWriters#cut` looks in the writer's epochs for a sign that it followed the old generation. A log that starts past the cut has none, so it falls back to the start of that generation. That file is as it was in 0.5.1.

## To see it

Switch over, write, and delete some of those records. Kill the writer and fail over. Write, and delete records past the cut. Then rejoin, and read the old writer's `history`.
