# A standby's idle producer kept an ID that the writer had issued too

IDs: K24
State: fixed, unless the operator's word is false
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

Staged: a transactional producer without a connection at `link create` went on with its old ID.

## Cause

`link create` finds such producers by their connections.

## Fix

It now also fences the standby's idle transactional IDs of the old range (`SharedIds`), unless a broker runs an earlier release.

A batch of such an ID that looks like a retry is compared with the stored one (`FalseRetries`). That ended with the link: after a switchover and `link delete`, the idle producer's first record
was acknowledged as the other's retry, and not stored. It now holds for every partition that has been through a flip.

Compaction keeps a producer's last batch as an empty header, and with no record to compare, any batch passed for its retry. Its timestamp now decides, as after retention.
At first it had to be the batch's latest, and a model testing the fix saw a true retry refused (bbook5-1): an earlier pass may have taken the latest record. Any record's now counts.

Nothing shows an idle producer without transactions, [and no answer gives it a new ID](../what-no-answer-can-tell.md). So where both clusters have issued IDs, `link create` needs `--vouch-producers-restarted`.
The first try moves the standby to its own range, which overwrites the counter, so the same batch notes that it had issued some (`OldProducerIds`). The note lists the partners
for which that is settled, so linking the same pair again needs no word. A cluster that an earlier release has moved has no note, and is not asked.

After a false word such a producer's sends can fail. A batch is still taken for the other's retry if its sequence numbers,
records and timestamps are all the same; under `LogAppendTime` the timestamps are not compared, so once the stored records are gone the sequence numbers alone decide. By its source, librdkafka also counts a batch that timed out as stored once the next one is, which the other's batch
could make so. A former partner with the same range, 1 in 8 million, is not detected, and the floor for a restored cluster was not staged.

## Test

`FalseRetriesTest` and `cases/producers/standbys_own_ids.py`. `shared_producer_id.py` beside it requires the refusal, that a restarted producer writes, and that after a false word no record is taken for a retry.
It used to be an expected failure that asked the idle producer itself to write. `OutageIT`, `LinkLifeIT` and two cases about wide ACLs write the standby before they link it, and now give the word.

`ProducerIdSimulationTest` runs the real ranges and note under a model of `link create`, with three weakened forms. It takes the command as one step, so it does not cover a writer that issues its very first ID during it.

## Cost

Such a producer must be restarted. `link create` needs a leader for each partition of the standby's transaction log.
