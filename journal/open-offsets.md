# Offsets in a transaction that crosses a switchover

## Problem

A transaction that is open at a switchover goes on at the new writer. Its records are mirrored byte for byte, but its offsets are copied through a ledger, which held back whatever had no marker.
The commit would have made the output visible and left the input's offsets behind.

## Options

| For | Option | Verdict |
|---|---|---|
| The new writer | Keep the offsets in memory, and write them plainly when the marker comes | Lost with the coordinator, and a reader that asks for stable offsets would not wait |
| | Kafka's transactional write | It asks the transaction's coordinator first, which may not have settled, and may be down |
| | The same write with a guard from the local log | Chosen. Kafka's marker, loader and compaction do the rest |
| The old writer | Let its transaction coordinator abort | That raises the producer's epoch in the offsets log, and fences the producer after a switch back. After a loss of power it never ended |
| | Delete the offsets | The log's transaction stays open, and holds up compaction |
| | An abort marker with the epochs that the log itself has | Chosen. Nothing can refuse it |

The old writer aborts only once it has read the new writer's mark, so one that takes its link back still has the offsets.

A marker that overtook the installation would be a no-op, and leave the offsets open for good. So a coordinator refuses markers while it is promoted and has not settled.

A broker that was frozen may not even have heard of the promotion. Release 0.3.0 had it refuse the markers of producers that it had last seen open in the shadow, which missed a broker that had not read the shadow either.
Now a standby asks its controller before it writes any marker that ends none of its own offsets, and refuses it if the link has moved on. Such markers are rare, so other transactions pay nothing. Making the switchover wait for every live
coordinator would have done too, at the price of a frozen broker's session in the pause.
