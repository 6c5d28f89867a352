# A restore that no driver saw could leave stale shadows

IDs: K12
State: no bug
Found by: a model testing release 0.3.0 by reading its code and journal

## Judgement

Shadows are compared by their batches like any log, so an old one does not pass for the beginning of a restored cluster's log.

## Test

`LostRegionIT.aRestoreThatNoDriverSawRepeatsNoProducerIdAndStopsNoLaterRejoin` stages it.
