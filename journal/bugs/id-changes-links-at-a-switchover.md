# A producer that changed links just after a switchover lost a commit

IDs: 0.5.0 K145
State: fixed; open for a live instance that is fenced after two links fail over apart, which only the model shows
Found by: a model reading the design of [stale shadows](../stale-shadows.md)

## How it showed

West wrote one link. A second was switched over to it, and a producer of that one began a transaction on the first. West died before east had rejoined.
Both failovers were lossless. East's leader aborted the records as hanging, and the producer's commit **succeeded**: Kafka took it for a repeat of the last one that east knew.

## Cause

Only a rejoin marks the old writer's idle entries as given up. A settlement never replaced an unmarked entry of the same producer ID, since it looked in use.

## Options

| Option | Finding, by reasoning |
|---|---|
| Mark idle entries at the handover | Leaves a shorter window, and a handover that is taken back never marks them |
| Mark them before the other link settles | Needs a rule for each order of the two failovers |
| **An unmarked entry yields to the same producer's later work** | Chosen (`Settlement.isOutdated`). An idle one yields to an unfinished transaction unless its epoch is higher, and to a finished one of a higher epoch |

Under version 1 the epochs can be equal, and the unfinished transaction wins. If that one is really older, the producer aborts once more; a repeat of its last commit would then be told to abort too.
That takes a lossy failover of one link, and a lossless one of the other after the producer has gone on.

## With a transaction that was open

The old writer's entry is then an open transaction of the first link. It holds the ID until that link has rejoined or failed over too, which by then is lossy. Two repeats of a visible commit in the second link were called abortable.

| The first link had moved by | Cause | Fix |
|---|---|---|
| A switchover, under version 1 | The cut aborted a transaction of that producer, and under one epoch that was taken for its last | With another link's commit as the last record, the outcome is unknown, and the repeat is fenced (`Succession`) |
| A lossy failover, under version 2 | The producer had a new ID by then. Kafka forgets the previous one at the first transaction, so the take-back kept its own entry. The model keeps it, and so missed this | The stored lineage tells which is later (`Settlement.wasRenewedSince`) |

Once the model forgets the previous ID as Kafka does, 20 of 300,000 seeds kept the older entry: in 11 a fenced instance went on, and in 9 the live one was fenced. Each has two links and one to three lossy failovers.
`Succession` now asks the lineage too. No fenced instance goes on then. The live one is still fenced in 1 of 300,000 seeds, and in 3 with alters, down from 14 breaches. That was not traced, and `SuccessionTest` has its expected failure.
A lineage also names an ID whose renewal a cut took and whose producer then got it back. The model has no such producer; by reasoning, it can be fenced.

## Test

`links/id_changes_links_at_a_switchover.py`. Without its aborting switchover, which the earlier build refuses to fail over from, it failed there with the commit above.
It also has a commit and an open transaction of version 2, which needed no further fix.

`by-hand/id_changes_links_in_a_transaction.py` has the two forms above, and each failed before its fix. `SuccessionRulesTest` has the first.

## Cost

Under version 1, a producer is fenced and not asked to abort if a cut took its transaction before any shadow had the adding, and its last commit was another link's.
