# On a synchronous link, a change waits for the standby

## The problem

Receipts cover logs. With the line cut and `--degrade-after never`, the writer still answered `CreateTopics`, `CreatePartitions`, `IncrementalAlterConfigs`,
`DeleteTopics` and `DeleteRecords`, and a failover that called itself lossless undid them all (seen by the independent check). Revocations went the same way.

## Options

| Option | Why, or why not |
|---|---|
| Mirror the metadata log, and bound its watermark | Would hold reads too, but stops the writer's elections whenever the standby is slow. Not built |
| Wait for the standby's next poll, every 250 ms, and compare digests | No new call on the standby, but a digest never matches while changes keep coming. Not built |
| The answering broker asks the standby to copy now | Chosen. Two round trips and the standby's own change. Answers that wait together share a call, and calls that queue share a round |

The change is made on the writer at once; only its answer waits (`ChangeGate`, `Confirmations`, `StoredChanges`). So a revocation is in force on the writer
whatever the standby does.

- **"Already exists" waits too.** A client whose first request timed out takes it for success.
- **After 10 s without the standby the link degrades,** and only the degraded lease lets the answer go. Levelling copies the metadata afresh afterwards.
- **A log's start never degrades a link whose standby answers.** The copy's start moves only behind the recovery point, and one offline partition stalls that. Kafka
  Streams deletes records every 30 s, so a region that dies by degrees would have lost its protection first. Such a request times out instead.
- **A writer that has moved on does not pass by default.** My first draft let the answer go once the link held nothing, which is also true of an old writer that
  has rejoined. Now it takes the new writer's word that it came by a switchover.

## What is not held

Reading the metadata: a topic or setting can be seen before its change is answered, and a topic that a producer created automatically has no answer to hold
(its records wait). Requests sent to a controller directly, and brokers' default settings.

## Tests

`ConfirmationsTest`, and `cases/links/changes_wait_for_the_standby.py`, which names the changes that were answered behind the cut line once the gate is taken out.
ACLs and quotas take the same way as the user in that case, and were not run. The protocol's simulation has no topics, so this did not go through it.
