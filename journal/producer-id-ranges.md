# Each cluster issues producer IDs from its own range

## The problem

Both clusters number producers from zero. After a flip, a new producer with a mirrored producer's ID has its first
batches taken for retries: acknowledged, and never stored.

## Options

| Option | Why not, or why |
|---|---|
| Rewrite IDs while mirroring | Changes the bytes, and a true retry across the cut is no longer recognised. |
| Move the standby's counter past the writer's at the flip | A dead writer cannot say how far it got. |
| Give the standby the range above the writer's | Fails when a writer takes a fresh standby: its logs still hold the IDs of the lost one, in the very range that the new one would get. |
| Derive a range from the cluster ID | Needs no memory and no agreement. Chosen. |

There are 2^23 ranges of 2^40 IDs. Two clusters with the same range are refused. A collision with a former partner is
not detected; its chance is one in eight million.

## What the jump alone leaves open

A throwaway agent showed that Kafka accepts the jump, and also two gaps:

- Brokers go on issuing the blocks that they hold. A hook now uses up such a block and asks for the next.
- A transactional ID keeps its producer ID when its producer restarts. A hook now takes the path that Kafka takes when
  an ID's epochs run out.

## Producers that are already running

A producer on the standby with an old ID could later write to a linked topic, so the link is refused until it restarts.
The logs cannot tell who is running: they remember a producer for a day, by the producer's own timestamps. A time window
would make the operator wait after the restart. So each broker notes the producer ID of the first batch on a connection,
and a producer counts while that connection is open. This also gives its client ID and address for the refusal. A
producer that is idle for long enough to lose its connections is missed.

That missed clients that knew both clusters before the link: they took an ID from the standby and wrote only to the writer. One such link was accepted with 20 colliding
IDs. The cause was read from the code. The connection on which an ID was issued now counts too.

Nothing makes such a client take a new ID: on any error it only raises its epoch. And the writer's producer of the same ID
must keep it, for its retries across a cut. So for old IDs alone, a batch that Kafka would take for a retry is compared with
the stored one, and refused as out of order if its timestamp or its records differ. The client then starts a new epoch.
The checksum would not do, since a broker may recompress a batch or stamp it with its own time.

Every old ID counts, not only those below the writer's counter. That counter is gone once the writer has jumped, and both
clusters start with the same blocks anyway.

A test runs an idempotent and a transactional producer on the standby, sees both named, restarts them, links at once,
and finds both in the new range.
