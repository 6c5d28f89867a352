# A coordinator that missed a failover confirmed half a transaction

IDs: connectors-4, more-4
State: fixed
Found by: a model testing producers, transactions and Streams

## How it showed

With two links and one crashed standby broker, six librdkafka commits were confirmed whose debits the cut had aborted.

## Cause

Nothing stored whether a coordinator had settled. It was guessed from the entry's mark, and an entry that the other link's flip
had marked passed for settled.

## Fix

Each opening stores whether all coordinators had settled (`Settled`). If not, each holds every marked entry until it has settled and
stored a note of its own. Switchovers, rejoins, `link delete` and the dropping of shadows wait for those notes.

I first let the note end all settling. But a loss of power can take the settled entries and leave the note, so an entry that
is missing, or still set aside by the link, makes a coordinator that has loaded read the shadow again, as before.

## Test

`cases/producers/missed_coordinator.py`, and the missed coordinators of `SuccessionTest`.

## Cost

After such an opening, producers wait for one more write to the controller. In a cluster that still has 0.3.0 brokers, which store no note,
`link delete` then waits until they are upgraded.
