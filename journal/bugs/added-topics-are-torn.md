# A failover during the first copy of added topics tore their transactions

IDs: hist3-1, hist3-3, hist5-4
State: fixed. What was left over below is ended by [a staged join](../topics-enter-and-leave.md), and all added topics now stay closed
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

Such a partition could at first still be read, so a new reader saw the debits without their credits. Its readers are now held at its start until it opens (`ReplicaCoverage`).

A topic that left the link and came back still had its old marks, and so counted as joined at once (hist5-4). A change of the link's topics now drops the marks of those that were outside it (`Release`).

The standby was then not ready until such a topic had caught up, if its records were of the present generation (0.5.0 K81). The staged join ended that too: `by-hand/relinked_topic_holds_up.py` passes.

Left over: a partition that has yet to receive any transaction opens with what it has, and the offsets of the group that wrote it do not wait for its first copy. Nothing tells the standby which
topics a group writes. Holding every group's offsets for a first copy, or setting them back, would make all the others read hours again.

## Test

The cases `added_topics_are_not_torn` and `relinked_head`. `results_in_an_added_topic` is expected to fail.

## Cost

Such partitions must be opened by hand, also if their transactions were whole. A leader reads an added log's batch headers once, up to its first transaction.
`loss_ms` and a report's `from_ms` are absent during such a copy.
A closed one looks empty, so a `latest` consumer that starts then reads all of it. Until a returning topic has caught up, it is shown and cut only as far as its first commit, as a new one is.
