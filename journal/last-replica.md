# The standby is the last replica

## The problem

The writer's region lost power and came back, with unclean elections off. Kafka 4 then elects the last known leader whatever that setting says, and
0.3.1's standby followed: it kept 18 of 100 acknowledged records, and none after empty disks. The records were in quarantine, the group's offset was gone, and `check` passed.

## The rule

Within a generation the standby drops nothing that the writer wrote unless someone chose that. A leader that may have lost its tail serves nothing until the standby has found its copy in that log.

| Part | Class | |
|---|---|---|
| Did the disks lose anything? | `records.Disks`, as `LastRun` | Another boot after an unclean stop, a new disk, or copied files. Kept on disk until the metadata log has the doubt |
| Which replicas does that concern? | `SuspectReplicas` | Those that Kafka may elect before they catch up: last in the ISR, eligible, or the last known leader |
| What is known of a log? | `Standing`, `Standings` | DOUBTED, SHORT, WHOLE or CHOSEN, by leader epoch. The leader's finding counts at once, and is stored within 200 ms |
| The writer's moves | `DoubtedLogs`, `OrderedElections`, `Choices` | |
| What a closed log refuses | `Mirror.isOpen`, `ClosedReads`, and the coordinators through `Doubts` | The same closure serves a writer that knows it is a backup |
| The standby's judgement | `LastReplica` | On the plan that an alignment has made anyway, so with its comparison of batches |

The two halves are independent. If the disks show nothing, the standby still keeps its copy and closes the partition; the writer may have forked by then.

## Options

| Option | Why not |
|---|---|
| Go by Kafka's `RECOVERING` flag | It marks ordered and automatic elections alike, and is not set at all without eligible leader replicas |
| Let the leader infer an order from the metadata | Deltas are batched, and the leader may die before it notes anything. The controller notes the order in the election's batch |
| Have the controller note every unclean election that is not of the last known leader | One registration can empty the eligible replicas and elect the last known leader, which then looks chosen. Only `electLeaders` is noted; the leader notes what the topic's setting allows |
| Store the doubt before the broker is unfenced | The first metadata that a broker sees can be older than its registration, so it cannot yet know what it may lead |
| Keep followers away from a doubted leader throughout | They would keep their longer logs, but the partition stays under-replicated for as long as the operator thinks. They are kept away only until the doubt is stored |
| Remove the operator's word once it is used | It needs every replica of the standby to have truncated. A word names a leader epoch instead, and a later doubt replaces it |
| Open alone if the log contains ends that the standby stored | Those go stale as mirroring goes on. Not built: behind a cut line, a loss of power needs one command |
| Copy back from the standby | A second mirror, and it can tear transactions. A failover and a rejoin do the same work |

The first draft protected only records of the generation's own band. That missed two cases: a new writer that loses what lay below its cut, and a topic whose records are older than the link.
It also took a shadow to belong to one generation. Shadows stay across flips, so after a loss of power, a failover and the switch back, the old shadow would have closed the writer.

A leader of the standby that was replaced while it slept could vouch for a log with its shorter copy, and the writer then issued offsets again. A leader now reads its controller after
the comparison, and vouches only if it still leads. The log simulation's `DEPOSED_LEADER_VOUCHES` fails without that.

## Tests

`LogSimulationTest` runs 1,000 more seeds with unclean elections off, and four scenes, each of which fails with one part taken out: the standby's refusal, the doubt,
the followers' wait, and the loss below the cut. The old seeds run with unclean elections enabled, so their schedules are as they were.
`cases/logs/writer_loses_power.py` is the rule on real processes.

Tests that were replaced, since the behaviour changed:

| Test | Now |
|---|---|
| `logs/unheard_election.py` | Was an expected failure. No write and no end behind the cut line, and the failover keeps all |
| `logs/writers_old_disk.py`, `links/restored_with_the_last_stamp.py` | Were expected failures. The first also checks that the old disk takes no write |
| `logs/writer_loses_tails.py` | The standby must keep its copies until the word; then as before |
| `producers/lost_batches.py`, `replay/retry_lost_again.py` | Wait for `writer-short` and give the word; then as before |
| `logs/restored_writer_lacks.py`, `WritersDiskIT` | Wait for `writer-in-doubt` and give the word before the backup writes; then as before |

A model that did not write the change found each as strict or stricter; see [the list](replaced-tests-0.5.md).

## On a synchronous link

A closed log never counts as late, so the link stays level, and a lossless failover mends it. `IntactCopies` ends the standby's claim before any copy is truncated, and when a suspect replica begins to lead a copy.
It also withholds the claim while a copy is partial or short of the recovery point. The simulation's `shrunk-is-not-level` and `cases/logs/level_standby_loses_a_disk.py` check that.

A short writer still renews its lease, so an automatic failover would never begin. The standby's driver asks it once a second whether a log is short (`ShortWriters`), and if the verdict is lossless
takes the operator's path through the hold. Letting the writer give up its lease was the other way. It cannot know whether the failover would be taken, and would stop its sound partitions for nothing.

## What is left

- On an asynchronous link no automatic failover starts for a short writer. It would lose the other partitions' last writes to mend one, and the age of the recovery point, which `--max-loss` goes by, grows while a log is closed.
- `level_standby_loses_a_disk.py` and `flips/short_writer_gives_way.py` were never run without their fixes. The simulation's scene fails without the first.
- The drill's `power-loss` and `chaos` profiles were not run for this change by its author.
- The log simulation has no shadows. Only cases cover the coordinators' logs.
- A doubted log does not open by itself while the standby's controller is away, and the copies that are aligned with it wait too.
- `accept-restore` takes the logs that are closed when it runs. A broker that comes back later needs the word again.
