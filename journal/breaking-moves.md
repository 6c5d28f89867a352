# Breaking split, move and merge

[Moving names](moving-names.md) was turned on before anybody else had attacked it, with a second writer first among its known holes. A model that wrote none of it then read it, and staged what a crowded machine allowed.

**It is off again, without `internal.moves=true`.** The attack did not fail: most of it never ran. The commands are hidden from `--help`, and [their page](moving-an-application.md) waits here.

## Closed

| Hole | Chosen | Rejected, and why |
|---|---|---|
| [A failover from behind a move left a second writer](bugs/failover-from-behind-a-move.md) | It needs `--all-links`, and the witness stops granting for links that this standby no longer speaks of | `--all-links` alone: a backup from before a split lacks the link. Refusing leases wherever the standby's count is lower: a writer that gives a move up for a dead standby would stop |
| [A moved topic had no cut](bugs/moved-topic-has-no-cut.md) | A separate attachment, which only the rules about logs and settings read | Adding to the target's `cuts`: the rules about groups would lower commits |

A wrong guess: that any two links could be failed over apart. Those that share a following listener already needed `--all-links`, as for every lossy failover.

## Left, worst first

All but the second are by reading.

1. The witness's count of moves is in its memory. If it has restarted or is silent, a restored standby can still fail over only one of two links that have no following listener. The operator has then vouched that the other cluster takes no writes.
2. After a failover from before a split, the old writer returns and names a link that the new writer lacks. The new writer then **closes itself to applications** until `twinlog open`, whose advice is for a cluster that "is no backup". The simulation shows this. It is safe, but stops the only writer.
3. If the standby is lost while it decides, the names stay closed until it returns or an operator vouches.
4. A merge deletes a link whose last failover may still matter. `lost` needs the link, so it cannot report on that failover any more, and `quarantine replay` no longer looks for twins in the other cluster's quarantine. A kept copy of a topic that was deleted in that link is not told of later lossy failovers. A merge should be refused while the link has quarantine that nobody has replayed.
5. A backup that missed both a move and a later `link alter` that dropped topics does not cut those copies.
6. For a moved topic, the rules about groups still lack the cut. `ShareResets#survives` takes its share state for lost if the target's last flip was lossy, and `StaleDeletions` does not guard it.
7. Names silently take the target's mode and `--keep-transactions`, also where those protect less.

## Run, and not run

`cases/links/split_and_merge.py` passed once under the runner, in 150 s on a crowded machine. It now waits until a dry run passes before each move, and its open transaction has ten minutes, since making the link could outlast the default one.
`MovesSimulationTest` passed with 60 seeds and all its weakened forms.

`by-hand/old_disk_after_a_move.py` stages the second hole, and has not run yet.

Nobody has tried these on processes: creating or deleting topics, or `DeleteRecords`, during a move; quarantine and `lost` after a merge; stale commits after a split on a promoted cluster; kept transactions; a merge of 120,000 partitions, whose cuts now go into its last batch.
`by-hand/moves_with_rights_and_queues.py` has never run, nor have 36 of the 45 pairs of `by-hand/faults_in_a_move.py`.

## To turn it on

Run those, and close 2 and 4. Then delete `NodeSettings#movesNames` and `allow_moves`, show the commands, and put the page back in the manual in place of "Splitting a link".
