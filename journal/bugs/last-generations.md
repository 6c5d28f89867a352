# The last generation costs a failover, and the advised way out is refused

IDs: N4
State: fixed
Found by: a model reviewing release 0.3.1, on a build with five generations

## How it showed

Switchovers could use the last generation. `status` then said promotable, and a failover was refused. The advice was new topics in a new link, but that link
was refused too: a new link started above the band of `__transaction_state`, which every link of the pair raises.

## Options

| Option | Why, or why not |
|---|---|
| Narrower bands | 32,000 generations, but a new format, and the same end later |
| Delete `__transaction_state` on both clusters | Would really start again, but ends every transactional ID on the cluster, linked or not. Not tried |
| Start the new link low, and leave the coordinators high | Chosen. `Settlement` already raises coordinators that are below the other cluster's, for pairs with several links |

The catch is that a lossy failover takes the coordinators a whole band further, whatever the link's own generation. So the failovers are a limit of the pair
that no new link lifts. That is why as many as 45 are kept, and why `coordinator-epochs` counts them.

A new link still starts above the transaction log while that is below band 1,600, since that spares its flips a reload of the coordinators.

## Fix

`Generations` refuses switchovers from 2,000 on, and `status` is not promotable at the last. `UsedBands` chooses where a new link starts.

## Test

`GenerationsIT` ages a topic to band 1,999 through the controller. Without the reserve its switchover goes through; without `UsedBands`' exception the new
link starts above 2,000 and cannot switch over. Not run: a pair whose coordinators are in the very last band.
