# A point could keep a commit without its input, or miscount a late marker

IDs: K15, K16, 0.5.0 K149
State: fixed
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

The first in the simulation, once the input's partition lost records while its mirror stood still. It was not staged on real processes, where nothing stops one partition's alignment alone.
The second on real processes: a proxy held a coordinator's request for markers until the producer's next transaction, and a read-committed consumer got an aborted record.

## Cause

An input counted as present once the copy reached its offset, although the copy might be of a history that the writer had discarded. That was wider than the manual said: rounds dropped
every offset's epoch, and the finder believed any epoch that a round had seen. And a version 1 marker names no transaction, so Kafka takes a late one for the next transaction's.

## Fix

A round asks the leaders for the epoch of the last record read. The finder needs the input's epoch in the copy, and takes a missing one from a beat that was asked for after the offset arrived.
To fill in the epoch on the writer would cost no wait, but the coordinator's metadata can be stale too, and clients would read back what they had not committed.

A leader refuses a coordinator's request if its last came over another connection. Only a live connection brings the retry. Correlation IDs would not do, since they start again with the sender.
The check and the append are not one step, so the retry also waits until the earlier request has been answered (`MarkerOrder`). `MarkerOrderTest` has that stall, and so has the case, which holds the broker's thread. With the wait taken out, it shows an aborted record.

## Test

`PointSimulationTest`, weather `LOSSY_INPUT`, which fails with either rule weakened; `SelectionTest`; `cases/producers/late_marker.py`.

## Cost

A commit whose offsets have no leader epoch joins the point a beat and a pass later, by estimate 200 ms and a round trip, and waits for a round while a broker of the writer is silent.
A round makes one more call to leaders, outside its hold. Markers are sent twice after a connection has changed.
