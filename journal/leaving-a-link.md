# Ending a copy when its topic leaves a link

## The problem

`link delete` removed the link and nothing else. A transaction that was open in the standby's copy then had no coordinator there, and no
marker would ever arrive: read-committed consumers stopped at it for good. The manual pointed to `kafka-transactions.sh`.

Reading the code for other ways out of a link found three more of the kind:

- `link alter` taking a topic out.
- Deleting the link on an old writer that never rejoined. Its coordinators end old transactions without markers, on purpose.
- Deleting the link on a new writer while a partition still waits for its cut.

## Options

| Option | Verdict |
|---|---|
| Each leader aborts, by itself, open transactions of an earlier epoch band in unlinked topics | No state, and offline partitions heal later. But a commit whose marker reached only some partitions is torn, and a transaction that was open when the link was made looks the same as a foreign one. |
| Promote the standby, then delete | A promotion seals the generation, so the writer would be deposed in the middle of a command that should not pause it. |
| A new phase | Every `switch` on the phase would gain a case that behaves like `REJOINING`. |
| Store the change in the standby's state, and make a failover's cut | Chosen. |

The standby already had a field for a stored change that only the writer used. While it is set, the leaving topics stop mirroring and the
recovery point stands still; a point that moved between two partitions' cuts would tear a transaction. The ticket does not change, so the
standby goes on granting leases. The cut is the failover's own code.

An old writer first takes the generation that replaced it. Under its own, it has no point, and the cut would drop every commit that it made.

A broker remembers a finished cut for as long as its leader epoch lasts. A topic that left a link and came back under the same leader would
have got that old answer at the next flip, and kept its open transactions. The memory is now keyed by the release too.

## What it costs

A link cannot be deleted while a partition of the standby has no leader, or one of the writer waits for its cut. Group offsets are not
clamped. The cut tore a commit whose markers an old writer had only half written. Since its markers are [parked](crossing-transactions.md) and no longer dropped,
a deposed writer needs no cut: its link is removed, and its coordinators finish what they had begun.
