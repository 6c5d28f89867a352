# What the protocol simulation found: a deleted link came back

In the flips themselves the simulation found no fault. Both that it found were in the life of a link, which the Python model does not cover.

## A late offer

One seed in 5,000 did not converge. The writer's offer of a new link arrived at the standby after the link had been failed over and deleted.
That cluster, by then the plain writer, took the offer, became the standby of nobody and fenced its own topics. The standby now asks the
writer, by a linearizable read, whether the offer still stands.

## A late commit

That fixed one path and not the kind. With 50,000 seeds there were three runs with two writers, and with 150,000, after the changes below, five
that did not converge. Apart from the two below, the traces showed a deleted link being stored again, by a late copy of the commit
that first stored it. "No link of this name" is true before a link and after it, so the compare-and-set passed, and the link came back at version 1
of an old generation. TCP repeats nothing, but a commit that timed out and was retried leaves just such a copy behind.

| Option | Verdict |
|---|---|
| Keep a tombstone in the metadata log | Complete, but deleting the last link should leave nothing of Twinlog's there. |
| A deadline in the commit | Needs clocks that agree. |
| The controller remembers the IDs that it deleted, in memory | Chosen (`DeletedLinks`). A late request waits in a connection to one process. |

It does not cover a request that waits at a controller which becomes active only after the deletion. The simulation does not model that either.

## Two changes to the simulation, not the product

- Two of the three runs with two writers were a `link create` that was itself delivered after a link had been made, flipped and deleted. The cluster
  obeyed an order to become the writer of topics that applications had left. No protocol can refuse that, so the simulated operator's `create`
  now goes straight to the driver.
- The simulated controller now refuses a new link whose band is below its topics' epochs, as the real one does.

The first three failures of all were the simulated operator's: it kept resuming a paused link on a deposed cluster, which answered that `rejoin` comes first.

## The long run

Seeds 0 to 999,999 took 16 minutes on six cores, with 725,142 switchovers and 760,192 failovers, and broke no invariant. In 35,469 of them the
operator vouched for a cluster that could still write when it came back, so the one-writer check was off from that moment, as the manual says it is.
