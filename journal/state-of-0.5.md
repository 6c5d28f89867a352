# What release 0.5.0 has, and what it still lacks

Each linked entry ends with its own longer list.

## Losses

| Rule | State |
|---|---|
| [The standby is the last replica](last-replica.md) | Built, in the log simulation, and attacked on processes. The coordinators' logs are covered only by cases |
| [Metadata that may be old](metadata-that-may-be-old.md) | **Not built,** but for a writer that knows it is a backup, and [`link.id`](bugs/backups-older-than-the-link.md). `restored-permissions` is open |
| [Complete only on proof](complete-only-on-proof.md) | Built |
| [Topics enter and leave at a point](topics-enter-and-leave.md) | Built, but a switchover is refused during a first copy, and a rejoin waits for topics that a failover left closed |
| [The witness's pin](pinning-the-witness.md) | Built, under the protocol's simulation |
| A standby that lost power; old producer IDs; the guards on commands; the limits | Built |
| `readers-across-a-relink` | Open, and not attempted |
| [The manual's caveats](caveats-of-the-manual.md) | Sorted by reading and listed as known issues, but not staged |

Fifteen outside scripts failed on 0.3.1 for these bugs. On c7618df8, 14 passed, once each. The other restores a backup from before the link without setting `link.id`.

## Synchronous links

They are an option, and not the default. The [stream](the-writer-paces.md), [receipts](bounded-watermark.md), [states](protection-states.md),
[coordinators' gate](holding-coordinators.md), [held changes](changes-wait-for-the-standby.md) and [lossless promotion](lossless-promotion.md) are built.
No failover that called itself lossless lost an acknowledged record in the [independent check](independent-check-0.5.md), once all of those were in, except after a false
`continue-alone`. But no synchronous `chaos-small` or `power-loss` drill has passed. To mend, worst first:

1. [A failover just after a switchover](bugs/failover-just-after-a-switchover.md) needs `--accept-loss`, and can drop acknowledged commits.
2. [The export names finished commits](bugs/export-names-finished-commits.md) as aborted.
3. [A version 1 producer aborts twice](bugs/version-1-aborts-twice.md), which is what fails those drills.
4. [A writer that returns short degrades its link](bugs/short-writer-degrades.md).
5. Reads of the metadata, `ListGroups` and `ListTransactions` show what has not crossed.

The second to the fourth have no expected failure yet. Then: six `chaos-small` seeds, Kafka 4.3, the default, `check`'s warning for asynchronous links, and the cost beside
stock Kafka and a stretched cluster. Nothing synchronous has been timed, or run on more than one machine. Asynchronous flips [are no slower](flips-0.5.md).

## Structure

No package of `agent` or `core` is in a cycle. `RequestWays` lists the interceptors, [checks share threads](shared-threads.md), and the [suite](suite-time.md) runs from one queue.

- A second hold of one API first threw. Several components then needed one each, so holds are now chained in the order that `RequestWays` gives. A hold that it does not list stops
  the broker at start, as does a second gate.
- `RequestWays` names classes in text, since most are private to their packages. It finds an interceptor's class through the lambda's nest host, which left over 90 registrations unchanged.
- Not done: deleting the code for running beside 0.3.0 and earlier, and refusing such a peer by name; rooms in `groups` and `mirror`; one reader of a client's software; the logic that is
  written twice; and a newcomer's reading of docs/architecture.md. `Transitions` and `Aligner` have passed 500 lines.

## Commits that are in the history, but not in the code

They were merged with `-s ours`, so take them with `git cherry-pick`.

| Commit | What | Why it is left out |
|---|---|---|
| d13066a8 | A writer that has started serves nothing until its first lease | Its case passes without it too, so it shows nothing yet |
| 697a96c6 | A switchover leaves topics behind that are in their first copy | Its case passed once, and no simulation has seen it |
| 2707dfd2 | A check by hand that routine work degrades no synchronous link | Three of its five steps passed once, and two have not run |

## Whole runs of the suite that failed

| Commit | Failures | Cause |
|---|---|---|
| 3c759ee4 | `ProtocolSimulationTest`, `AwkwardTopicsIT`, `added_topics_are_not_torn.py` | A weakened rule that the pin made harmless; a test of the old rule for added topics; a mend that had not been merged |
| 833f0c30 | `DrillIT` | [A race in Kafka's consumer](bugs/poll-throws-at-an-election.md) |
| | `SecurityIT` | Its list of an operator's calls lacked a new one |
| | `replay/lossless_suffix.py`, `flips/needs_attention.py` | A real fault: a conflict between two changes to `Handover` was resolved by dropping the names of Flink's sinks from the report |
| 8429034e | `DeletedTopicsIT` | A real race: [a deletion just after a failover](bugs/deletion-just-after-a-failover.md) |

The independent check's last drill ran on 0b221eeb. The automatic failover from a short writer and those two mends came after it.
