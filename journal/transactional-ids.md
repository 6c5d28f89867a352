# Carrying transactional IDs across flips

## Problem

The new writer must tell three producers apart: a zombie, the live one, and the live one repeating a commit. It must still
do so after a coordinator moves, and for a producer that sleeps through a whole generation. The options were weighed from
Kafka 4.4's coordinator and producer code; only the chosen ones were built.

## Where the knowledge lives

| Option | Why not |
|---|---|
| Look in the shadow when a producer turns up | After two flips, neither the shadow nor the local log is known to be the newer, short of comparing two clusters' clocks |
| A topic of Twinlog's own | A second log that is not ordered with the coordinator's |
| Copy every ID into the coordinator's own log at promotion, marked | Chosen. The writer's log is always the whole truth, and the next shadow carries it back |

The mark needs a field that Kafka stores, and overwrites at the ID's next use. The transaction's start time is both, and a
negative one already means "none". The settle step took 42 and 52 ms in two switchovers with one ID, and 105 ms with 500 on
48 brokers, groups included.

An interrupted ID is stored with the highest producer epoch. Kafka then refuses every old request by itself, and issues a new
producer ID next. If Twinlog's answers were ever skipped, producers would be fenced, and nothing would be half committed.

## Who notices

After a failover, no producer can be shown to be between transactions: its first writes may be among the lost records. So
each aborts once. After a switchover the shadow is complete, and an idle producer keeps its ID. That needs one more thing:
partitions refuse a marker from a coordinator epoch below the last they saw, and they saw the other cluster's. So the
transaction log's leader epochs rise with the bands, and where they have not, the producer is made to abort.

## What failed

- **A lost commit came back.** An ID born in a failover's lost records is unknown to the new writer, so nothing overwrote the
  old writer's entry. A repeated commit was refused after the failover and succeeded after the failback. I had judged that
  harmless until the test showed both answers. An entry that the other cluster never heard of now loses its outcome.
- **Old Java producers slept for 30 to 60 s**, 9 of 20 in a drill. After a refused AddPartitionsToTxn, the sender drops one
  queued request each time that it wakes, and nothing wakes it. The first requests now succeed without effect, and the
  transaction fails at its writes. That alone would loop: a client that is already committing aborts without taking a new ID.
  So the request after an abort is refused, and the connection is closed 200 ms later to wake the sender. In the
  same drill, on a machine at load 160, the slowest of 40 producers then committed after 19 s, and used the new protocol.
- **A failover never ended** with the recovery point switched off for a test. Settling waited for the shadow to reach a point
  that was infinite. The wait is now bounded, and `check` names a coordinator that has not settled.
- **An old-protocol producer hung for good** after about one switchover in 15. The cut had aborted its transaction with markers
  of the next epoch, yet it went on at the old one, and its coordinator could never write a marker. By the code: an abort
  decided at the fence waits, the old writer completes it without markers once it has handed over, and the shadow, still
  mirrored for 60 ms in that run, shows an idle ID. A commit decided that late would have been reported as kept. Now an entry
  past the final point counts as interrupted, and so does every producer ID that the cut aborted, whatever its entry says.
  The race was not reproduced. The report's aborted transactions also included ones that had ended long before the cut.
