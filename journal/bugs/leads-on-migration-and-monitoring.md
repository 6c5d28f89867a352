# Leads on migration, monitoring and batches

IDs: none
State: settled, but for the pause that grows with the groups
Found by: models testing migrations and monitoring on 0.5.0, and one that read their causes

| Lead | Outcome |
|---|---|
| With 40,000 idle groups the cut-over never left `preparing` | **No longer seen.** `by-hand/migration_of_many_groups.py` opened with every group in both of two runs, from Kafka 4.4 on an overloaded machine. The timed one took 98 s, and paused writes for 44 s. The tester's source ran 3.9 |
| 3,000 groups on ZooKeeper paused writes for 48 s | Not run again. The manual says that the pause grows with the groups |
| A look-up of the greatest timestamp gives -1 while a newer record is held | **[The same on stock Kafka](../clients-on-stock-kafka.md),** for a record above the high watermark. A synchronous link keeps records there for longer |
| A changed verdict reaches the webhook under the same `id` | [Fixed](withdrawn-verdict-passed-for-a-repeat.md) |
| `link deleted-topics` shows an unknown size as 0 | [Fixed](kept-copy-shown-as-empty.md) |
| A restored backup lifts a later cut-over's fence | [Staged, and fixed](backup-revives-a-migration.md) |

The rest were settled by reading alone.

| Lead | Outcome |
|---|---|
| The webhook retries a lasting 4xx for ten minutes, and later events wait | As promised. `webhook-failing` shows it |
| A user and password in `webhook.url` are not sent | `webhook.authorization` is the documented way |
| With the witness down, `Degraded` is 1 and no degraded period is counted | Writes still wait for the standby then. The manual now says so |
| An ACL that the source revokes after `preparing` stays | `comparing` copies the ACLs again. After the opening they are the destination's own |
| `SourceLayout` misses a silent broker that only coordinates groups | It now counts the brokers of `__consumer_offsets` |
| An election's note can be parted from the election | Any operation that gains a note is [one batch](stamp-without-its-revocation.md) |
| `MigrationStore` and `RenamedTopics` ignore a topic that does not fit the batch | Each topic's records go in whole or not at all, and the next round asks for the rest |
