# A standby became promotable before the writer's coordinator had taken its IDs over

IDs: 0.5.0 K193
State: fixed
Found by: a model reading the limits of the model of transactional IDs

## How it showed

A partition of the transaction log's shadow was offline at a failover, so its coordinator could not settle. The old writer rejoined, and the link failed back with `--accept-loss`.
The repeat of a commit that both failovers had kept was called abortable. In the model, 546 of 300,000 seeds broke a rule, and 36 of those confirmed a lost commit.

## Cause

The standby got a recovery point from that coordinator's log as it was. With a point, it takes an ID that the log lacks for one that the first failover lost.

## Fix

A coordinator takes part in no round of a link until it has settled for that link. The rejoin waits, and the writer's `check` says `transactions-unsettled`.

The first attempt only withheld the log's description, as a switchover does. That changed nothing: an empty log needs no copy for its point.

That left nine of 300,000 seeds, with two links that fail over apart. If every point waited for every link's settlement, one link's offline shadow would stop another's point, and a failover of that one would abort all commits since.
So only a whole point waits for the other links, as a generation's first does. That mends eight of the nine. The last [has another cause](id-changes-links-at-a-switchover.md).

## Test

`by-hand/rejoin_beside_an_unsettled_coordinator.py`, which failed before. `SuccessionTest` has both weakened rules. The wait for another link was run only in the model.

## Cost

While such a shadow is offline, the old writer does not become promotable, in any link.
