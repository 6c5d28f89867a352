# A lossless failover leaves a hanging transaction open, and may report it as aborted

State: fixed
Found by: a model's independent check of 238cfea3

## How it showed

In `chaos-small` with seed 6101 and `--mode sync`, an unclean election took the markers of four transactions. The lossless failover that followed listed them as aborted, but wrote no marker.
One hung on. The others became visible with their producers' next commits.

## Cause

[Each coordinator ends its own transactions](../lossless-promotion.md), in the partitions that it lists. Nobody ended one that no coordinator lists. The report went by the producer ID alone.

## Fix

`HangingTransactions`. A leader that still has a transaction open from before the cut asks the coordinators, once a second. It aborts one that its own coordinator is not ending there, or that none of them knows.
Until then that producer's writes to the partition are refused with a retriable error, so no commit can take the old records in.

The first mend always aborted. A second reader saw that this tears a commit for good if an unclean election took one of its markers. Such a transaction is now committed if the history of truncations has its commit,
or its coordinator shows it by its epoch (version 2). It is still aborted if neither does, as when the marker never crossed, or if the failover aborted another transaction of its producer:
the report and the quarantine go by producer ID, and would call committed records aborted. Making those go by transaction would end that case.

The other option was a step of the promotion, between the cuts and the opening. It would put every transaction's partitions into the pause, and needs this same sweep for late coordinators and pending partitions. Not built.

Left: the report names such a transaction only if its producer had another one open; the history names all. Offsets that hang in the same way stay open, as they were on the old writer.

## Test

`cases/producers/hanging_at_a_lossless_failover.py`, and `HangingTransactionsTest` for a silent coordinator.
`commit_without_its_marker.py` failed once without the second mend, and passed three times of four with it. The fourth never got to its failover, since the standby kept ending its level and did not truncate. That case can run in the suite only with a mend for that.
A write that meets its own abort marker now gets a retriable error; no test stages that race.
