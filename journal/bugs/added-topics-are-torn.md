# A failover during the first copy of added topics tore their transactions

IDs: hist3-1, hist3-3
State: fixed; open for what the README's known issues list
Found by: a model testing histories of clients' requests

## How it showed

One `link alter` added a small and a large topic, which 100 earlier transactions had both written. The region died during the large one's first copy. The failover opened 100 debits and no
credit, and its report said nothing (hist3-1).

With `--max-loss 30s`, an automatic failover just after such a change dropped 4,208 records that were over a minute old, and `lost` gave a window that held none of them (hist3-3).

## Cause

Added partitions join the recovery point one by one, and a partition's first mark covers all of its old commits. The loss counted an added topic only from when it joined.

## Fix

The standby notes which topics a change added, until all of them are in the point (`AddedTopics`). Until then a failover keeps closed each of their partitions that holds a
transaction, and the loss is unknown, so no failover is automatic.

Letting them join as one bundle was not built. It would send all of a finished topic to quarantine, hold back new commits that also write older topics, and still keep the group's offsets.

Left over: a closed partition takes no writes and serves no group's offset, but it can be read as far as the standby showed it. So a reader that starts afresh still sees the debits without
their credits, and the finder's script still fails on that. Holding such a log's readers at its start, in `ReplicaCoverage`, has not been tried.

And a partition that has yet to receive any transaction opens with what it has, and the offsets of the group that wrote it do not wait for its first copy. Nothing tells the standby which
topics a group writes. Holding every group's offsets for a first copy, or setting them back, would make all the others read hours again.

## Test

The case `added_topics_are_not_torn`, whose last check is expected to fail, as is `results_in_an_added_topic`.

## Cost

Such partitions must be opened by hand, also if their transactions were whole. A leader reads an added log's batch headers once, up to its first transaction.
`loss_ms` and a report's `from_ms` are absent during such a copy.
