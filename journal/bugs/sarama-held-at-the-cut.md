# Sarama's transactions never got past a failover's cut

IDs: 0.5.0 K25
State: fixed; open for what the [known issues](../../docs/known-issues.md) list
Found by: a model reading the changed tests, and Sarama's source

## How it showed

After a failover, every offset that Sarama committed in a transaction was acknowledged, and the end of epoch 0's generation was stored in its place. That is the cut or lower: in the test, 0 for 160. So a pipeline would repeat all its results from there at each restart.
This was staged with requests built as Sarama 1.60.1 builds them. Sarama itself was not run, so no real client has shown the bug or the fix. Release 0.3.0 believed such a commit once the group's offsets had been fetched.

## Cause

[An old epoch was taken as proof](old-positions-believed.md) of an old position, since none is handed out after a failover. That holds for Sarama's plain consumer groups, which repeat the epoch that they fetched.
But `AddMessageToTxn` and `OffsetCommitRequest.AddBlock` leave the field at 0, which is older than any failover.

## Fix

An old epoch counts as none, and is stored as none, if the connection gave its name as `sarama`. So does epoch 0 on a connection that gave no name, as older versions do by default (`Verdict.isOfLastRecord`).
Such a commit is then believed or refused by what is known of its sender.

Sarama's transactions name no member, so they would be refused at a coordinator from which nobody has fetched. One is therefore believed while a classic member holds the partition.

## Test

`SaramaCommits`, which `ConsumersIT` runs, and `VerdictTest`.

## Cost

Those clients have only the protection of commits without an epoch: once the group is back, a stale transaction of another instance is believed.
No broker can do better: old work and new are then the same request. A plain commit without a member is [refused](own-positions.md) until its own connection has read the group. `VerdictTest` has the expected failure.
