# `lost` is complete only on proof

## The problem

`lost` said complete whenever it knew no reason against. So each new way to lose a log was a new false answer: a backup, a power failure, a deleted topic, and then a replaced disk. With one disk of two
replaced it listed 5 records of 10, and the replay committed five debits and no credit. The partition's cut was 0, so its empty log was not short.

## The rule

It is complete if the failover was lossless, or if every broker that held a replica has testified at the rejoin and none has a doubt (`Testimonies`, `OldLogs`). A broker is in doubt from each
start until its disks and the witness have both vouched for it, or the standby has caught up (`Custody`). A record's fate comes from the new writer's log alone, and that now includes the marker that ends
a transaction which had crossed.

| How a broker could show that its disks are not old | Verdict |
|---|---|
| A pulse only while the standby's stamp stands still, as before | It takes four seconds to notice that, and a witness that had forgotten looked like one that was never told. Replaced |
| A pulse every second, without a sync | Chosen. A pulse that power takes only raises a doubt that the boot ID raises anyway. The witness's 0 is then always "forgotten". It needs no new call, and removed the code that watched the stamp |
| Pulses that count from 1 | The seeded test breaks it with two restores around a restart of the witness: the second backup has a higher count than the first one's successor. They follow the wall clock instead |
| The inode of a marker file | ext4 gives a restored file the same number again. Not built |
| The change time of `meta.properties` | Chosen for unclean stops, where it shows any copy of files at once. After a clean stop it would take each `chown` of a volume for a restore, so there only the pulse counts |
| A counter in memory that outlives the process, such as `/dev/shm` | Containers lose it. Not built |

**What is left** is a snapshot of the devices, taken after the broker last reached the witness and the standby, and restored without a reboot. It holds exactly what a broker that died at that moment
would, and nobody outside has heard anything later, so no check can tell them apart.

A broker that is down at the rejoin also stops the replay of version 1 transactions. Its partitions' other replicas have them all if the election was clean, but an operator orders an unclean one in just that
situation, and nothing records which it was.

## A killed leader's tail

A leader answers `acks=1` before any follower has the record. If a follower is elected at the old writer's restart, Kafka truncates the leader before the rejoin looks.

| Option | Verdict |
|---|---|
| Call the list incomplete after any such truncation | Nearly every kill under load has one, and the record is still gone |
| Save to the quarantine from the truncation | It runs on a fetcher's thread at the cluster's start, and would wait for the replication that this thread does |
| Keep the batches in a file, and save them at the rejoin | Chosen (`DroppedTails`). Only batches without a producer ID: the others were never acknowledged, and a transaction's would be replayed beside its retry |

The first version saved a whole tail. After a region's power failure the elected replica is often the shorter one, and a drill exported 1,564 records that had crossed. The rejoin now keeps only what lies beyond the cut.

Such a range is no suffix, so the rejoin's report leaves it out and the history has it as a `tail`.

### A replica that is late for the rejoin

Its leader has been truncated to the cut already, so it drops its tail with the suffix and cannot see where the one ends. Its broker testified all the same:
`lost` said complete with 2 records of 3.

| Option | Verdict |
|---|---|
| A broker that starts after the order gives no testimony | It misses one that starts just before the order and fetches just after. Not built |
| Doubt every replica that is out of sync at the rejoin | An operator who rejoins as the region comes up would never get a complete list, and the record is still gone. Not built |
| Keep what lies beyond the replica's high watermark, before its truncation or its testimony, whichever is first | Chosen. What lies between the cut and that watermark goes in the history as `late`, and `OldLogs` requires a saved suffix that reaches as far |

A stored watermark can be five seconds old. So, as for a broker that starts before the rejoin, an unclean election that drops only idempotent records above it goes unseen.

Tails overlap each other and the suffix. Brokers save theirs side by side, so they cannot leave out each other's. The command line gives each batch to the first range that
has it (`Overlaps`), in an export and in `list --by`. `cases/replay/start_during_the_rejoin.py` covers both. The earlier build fails it for the missing record; nobody has seen it fail for a doubled one. The unclean election has only a unit test.

## After a lossless failover

The old writer's suffix is then unacknowledged. Its producers have repeated it or reported a failure, so a replay would pay twice. The rejoin asks the new writer for its verdict and stores it, so
that a replay needs no peer.

- A commit that the old writer decided and that did not cross is, to its producer, still open. So it is replayed only with `--transactions open`, which is how Flink's sink gets back what it had pre-committed.
- The first version saved the parts of every transaction that was open at the cut. A drill then exported 165 records as aborted that the new writer had committed. Parts are now saved only for what the failover aborted.
  A [late coordinator](bugs/export-names-finished-commits.md) is waited for.
- The first version also believed the verdict. After a false word to `continue-alone` it hid 414 acknowledged records. The writer now notes when it is free to pass a receipt (`Passes`), and that overrides the verdict.
  Its stored stage would not do: an isolated writer stores `DEGRADED` and never gets the lease. Nor would its high watermarks, which rise at the rejoin. Before the rejoin `lost` has only the verdict.

## Applications that need a hand

A failover's report names them from what the settlement already reads: a group's protocol, offsets that no member committed, members without offsets, aborted transactional IDs that look like Flink's, and a topic `_schemas`.
Asking the new writer's coordinators afterwards would not do, since a lossy failover has dismissed the members. Only the name and kind are stored, and the command line adds the action. A dry run settles nothing, and names none.

## Tests

`CustodyTest` runs 5,000 seeded lives of a broker, and four weakened forms must each fail. These cases in `cases/replay` failed on 0.3.1 for their stated reasons: `replaced_disk`, `surviving_commit`, `deleted_on_both`, `false_power_loss`,
`backup_that_the_witness_forgot` and `backup_behind_a_cut_line`. The backups' two cases were changed: one no longer waits ten seconds after its backup, and the other now takes its backup after a clean stop, since
a copy of a running broker's files shows by itself and would not reach the witness's part.

`cases/groups/applications_through_a_lossless_failover.py` and `causes_through_a_lossless_failover.py` take the applications of a lossy failover's known issues through a lossless one, and fail with `CONTROL=1`, which leaves
the link asynchronous. They do not stage Sarama, members from before the link, two failovers in a row, a seek after a dismissal, or a fenced instance whose successor had another producer ID.

## Cost

Each broker of a writer writes one small file to each disk and makes one call to the witness, once a second for each link. `lost` is incomplete after any rejoin by 0.3.1, and whenever the witness restarted while the old writer was down.
In the second case no version 1 transaction is replayed.

## What is left

1. A dry run names no application. It would have to read the shadows as a settlement does.
2. Nobody has measured the pulses' calls to the witness on a large pair.
