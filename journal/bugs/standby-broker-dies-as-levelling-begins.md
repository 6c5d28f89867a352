# A standby's broker that dies just as levelling begins stalls writes for 10 s, and degrades the link

State: fixed
Found by: a model that killed one of three brokers 35 ms after the standby had stored `LEVELLING`, on a default link. Seen once, in one try

## What happens

The writer held its answers already. Nobody reported the dead broker, and Kafka fenced it after 9 s, when its session ended. One copy stood still for 10 s, so the link degraded again.
The longest write of that step took 11.3 s, where the manual gives about 2 s for a killed broker. The standby was level 7 s later, and nothing was lost.

## Cause

By reading: `NeighbourWatch` begins at `LEVELLING`, and looks only every 500 ms until then. `Neighbours` reports no broker that has not answered it once.
So the gap that [only-a-lost-standby-degrades](../only-a-lost-standby-degrades.md#left) names for `DEGRADED` lasts up to half a second into `LEVELLING`, and all through it the writer may hold.
Before that change the link degraded after 1 s here.

## Fix

Each broker of a synchronous link greets its two neighbours once, whatever the stage. So it can report one that is dead when levelling begins. It still accuses nobody while the standby is `DEGRADED`.

## Test

`NeighboursTest#aBrokerThatDiedJustBeforeLevellingIsFencedAsThatBegins`. The moment was not staged again on real processes.

## To see it

Cut the line until the link degrades, and heal it. Kill a broker of the standby as soon as its driver logs `protection=LEVELLING`.
