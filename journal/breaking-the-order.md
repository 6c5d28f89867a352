# Trying to break the order

A model that wrote none of it read [the level link without a point](no-point-on-a-level-link.md), to find a torn commit, a lost record or a partition that never opens. The machine allowed only a few minutes of runs, so **most of this is by reading.**

It found [one loss](bugs/a-point-without-an-owed-commit.md), which is fixed. The default stays on.

## On processes

| `by-hand/exits_from_the_order.py` | Result |
|---|---|
| `EXIT=waiting`, one broker a side, without the fix | The point replaced the bases. The failover kept the offset and lost the result |
| The same with it | The bases stayed, and the commit came out whole |
| `EXIT=midway`, three a side | It failed in its own set-up, before any fault. That is mended, and has not run since |

## Suspicions that reading cleared

| Suspicion | Why not |
|---|---|
| `--mode async` lets a broker pass while another vouches | Watermarks and coordinators ask `LeaseKeeper#mayPass`, and no degraded lease is kept while the writer stops. `AddedWrites` does go by the mode, but a decision follows its addings in one log |
| A degraded lease from an earlier period lets it pass | Each return raises the term |
| A lossy failover takes its bases at different moments, with no standstill | A copy that has given its base gives no more receipts, and the others take only what is vouched for |
| A stale shadow is renewed after its base | The note needs a live tap and the link's version |
| A take-back or a rejoin keeps the old writer's `ordered` | `Draft#because` ends it on a degraded standby |
| `link split` makes a link that is in order without bases | The new link begins like any other. A move is refused while bases are in force |
| A retracted verdict brings bases into force, without notes of short copies | It changes the report, and not the cuts' ending |
| Another link's transaction counts at once in this link's offsets shadow | Offsets on another link's topic belong to neither link, so they have no linked results |
| A node of 0.5.1 meets the order | A writer begins to vouch, and hands over in order, only at protocol 7. A standby only follows that. Replacing the standby stops the writer first |
| A node dies between two steps of an exit | Each step is stored by compare-and-set, and a new driver begins the point afresh. A broker that restarts between the standstill and its base forgets where its followers stood; their readers may see too much until it hears of the base |

## Open suspicions, worst first

None of these was staged.

1. **A round may vouch for a commit that it lacks, also without the order and in 0.5.1.** `PointFollower#freshness` takes a round's time for that before which every acknowledged commit is kept. One that waits for another link's round is acknowledged and left out.
   A later plain offset or deletion of records could then outlive it (P3), until the next point. Judging by beats alone would close that, and make the ages coarser in a backlog.
2. **An owed commit's offsets never stop counting.** If the writer then loses the decision in an unclean election of its transaction log, and aborts, the standby's ledger keeps them until the group's next commit.
3. **`ShadowReader#finishOwed` ignores leader epochs.** After an unclean election of an offsets log, a later transaction of version 1 may begin below the base, and pass for the owed one.
4. **A silent broker of the standby delays a lossy failover.** `Basing#before` waits up to 3 s for it, and again after each storing. A promotion takes no further bases, so what lacks one stays closed until after the opening.

## Two changed checks

| Change | Verdict |
|---|---|
| `Promises` excuses seed 1757 | Sound. It excuses only the very state for which the operator vouched, and only while that standby is dead. A standby that returns is checked as before |
| `GroupCheck` and `Excuses#commitLostBeside` | As strict. It is the narrower half of the old rule, for the other link's groups alone. No test covers it. Those groups also keep the old excuse for commits below the cut, which they should not need |
| `Places` and `Excuses#dismissalBeside` | **Looser.** Every member had the window that only librdkafka's had before, and no later flip ended it. So a place that was lost at the next switchover could pass. It now has the old rule's limits, with a test. No drill has run with that |

## Not run

- **That bases which owe a commit are still replaced once it has ended.** Only the unit test shows that. After a degrading under load, look for "a recovery point replaces the bases" in the standby's log.
- `EXIT=midway`: the standby's driver dies as the order ends, the writer's as it stops, and one broker of the standby loses power. A lossy failover follows each.
- The drill `two-links` with `faults_in_flips = true`, or with `-Dtwinlog.order.after.transactions=0`.
- A pair with 0.5.1: `by-hand/upgrade.py` with `PLAN=degrading` and that option.
- `EXIT=neighbours` with the asynchronous link failing over first.
