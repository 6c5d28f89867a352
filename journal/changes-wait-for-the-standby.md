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
  Streams deletes records every 30 s, so a region that dies by degrees would have lost its protection first. Such a request timed out instead, until the standby [stored the start](bugs/deletion-of-records-waits-for-an-offline-partition.md).
- **A writer that has moved on does not pass by default.** My first draft let the answer go once the link held nothing, which is also true of an old writer that
  has rejoined. Now it takes the new writer's word that it came by a switchover.

## Reads

The design's rule for changes speaks only of their answers. But P7 covers all that a client is told, and the harm is real: a reconciler whose revocation timed out describes the ACLs,
finds it gone, and never repeats it. So reads wait too (`ReadGate`).

Each broker has every change confirmed that reaches its metadata, and keeps the last image that has crossed (`UncrossedChanges`). A read waits only if what it asks for differs from that image.
This also covers topics that a producer created, and changes sent straight to a controller.

| Option, by reasoning | Verdict |
|---|---|
| Confirm on every read | Two round trips for each, and nothing can be described behind a cut line |
| Confirm only when a read finds a difference | A change that was answered an hour ago would hold a read once the line is cut |
| Hold `Metadata` like the others | It shares its connection with writes, and is how clients find the other cluster |
| Never hold `Metadata`, and only show the old state | Other brokers confirm a little later than the one that answered, so "create, then list" would fail where it works on stock Kafka |
| Hold `Metadata` for 1 s, and then show the old state | Chosen |

Twinlog's own connections are exempt, since the confirmation may queue behind them.

## What is not held

- In 0.5.0: [requests to a controller, brokers' default settings](bugs/changes-that-did-not-wait.md), and [what a broker found at its start](bugs/restarted-writer-shows-a-change.md).
- Signs of a change in other answers: a login with the new password, a refusal under the new ACL, or the offsets of a new, empty partition.

Each broker now calls the standby for each batch of changes. Calls that queue there share a round, but 48 brokers have not been run.

## Tests

`ConfirmationsTest`, and `cases/links/changes_wait_for_the_standby.py`, which has topics, a setting, a user, an ACL, a quota and a log's start. It used to read the writer's metadata to see that the changes
were made. It now reads the broker's files, and fails if a client is shown one. The protocol's simulation has no topics, so this did not go through it.
