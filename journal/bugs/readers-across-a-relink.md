# Consumers of the standby lost their place when a copy was truncated or made again

IDs: hist4-2, hist4-3
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model testing histories of clients' requests

## How it showed

Topics left their link and came back while consumers read the standby. All six, Java and librdkafka, were told that they were out of range and followed `auto.offset.reset`.
With `earliest` they read the whole log again; with `latest` they would skip what is copied meanwhile.

The finder's scripts are lost. Its other report, about a leader election, did not show again: librdkafka consumers skipped nothing while the writer lost power and its logs' ends three times.

## Cause

A truncation wakes the waiting fetches before the leader epoch rises, and a log that is copied again is short for a while.

Read from the code: a consumer that does check its position names the epoch of the copy's own records. That is above the writer's, so the answer was the log's end, and the consumer skipped the writer's
records at those offsets. It had also passed over the transactions that the copy aborted when it left, which the writer may have committed.

## Fix

Until a copy is level, its leader tells such a consumer to try again, and during a new copy it answers no check of a position (`StandbyReaders`). Before a copy drops what it got outside the link, it stores
where that began, or the first transaction that it aborted. A consumer with one of those epochs is sent back there (`ReaderRewinds`).

The first attempt had two faults. A note also matched the writer's own epochs, so a later truncation sent consumers back to the relink (blog5-2). And a Java consumer below the log's start waited too, since its
session named no offset (blog5-3). It is now made to begin a new session.

Left over, and not staged: other clients still follow their reset policy, since they notice a truncation in no other way. And a consumer that had passed an aborted transaction's records but not yet its marker
has the writer's epoch, so it is not sent back for them.

## Test

The case `readers_across_a_relink`, and `stale_rewind.py` and `reader_below_a_gap.py` in `by-hand`.

## Cost

The attachments `rewinds.*`, until the next flip. A consumer that is sent back for a transaction reads the records in between again. One that is out of range waits while its copy is paused, cut off or behind,
and a Java one asks again without a pause.

## Since 0.5.0

[The standby is the last replica](../last-replica.md) removes the truncations that nobody chose.

A third hole was found and mended. A group that had stopped was set back only to the cut, and lost its epoch on the way, so it skipped the transaction that the copy had aborted. Its offset now goes where running consumers do.

Two more were left. A running consumer that stands between an aborted transaction's records and its marker names the writer's epoch. So does one that read those records after the relink, once they were committed.
A check of a position carries neither the position nor the isolation level, so a leader that has just started gets the same request from both. `reader_short_of_a_marker.py` was the expected failure.

| Option | Why not |
|---|---|
| Send both back | The second then reads again at every election and rebalance, for as long as the writer's epoch lasts. An exactly-once pipeline doubles its results |
| The same, but the writer begins an epoch as the topic leaves | Narrower, but on an idle topic every consumer still names the old one |
| Cut a leaving copy at its first open transaction | Other transactions' commit markers lie behind it, so the copy that the operator keeps is torn |
| End the transactions first, as a deletion does | It stops writes to a topic that stays in use, cannot wait for a long transaction, and needs a living writer |

That is no proof that no fix exists, as a second reader showed: it assumes that both consumers were served the writer's epoch. The copy could give its own epoch to every batch from the first open transaction on,
as it leaves; the epoch is outside the checksum. The consumer that skipped would then name the copy's epoch, and `ReaderRewinds` would send it back. It costs rewriting that tail on every replica.
But only the consumer needs to see that epoch, and none can pass an open transaction before the copy aborts it. So the leader now changes the epochs in its answers, and no log is rewritten (`AbortedTails`).
Only an answer that names a transaction which was aborted across the cut is copied to the heap. The case passes; it uses librdkafka, and no Java consumer was run.

Clients other than Java and librdkafka that check no position learn of a truncation only by being out of range, as after stock Kafka's unclean election. Holding that answer back would make them skip for certain.
