# Share consumers stayed with a deposed writer that was up

IDs: cli5-3
State: fixed
Found by: a model testing clients and connectors

## How it showed

After `failover --depose-live-writer`, 3 of 6 share consumers read nothing in 60 s. Each sent over 100,000 fetches to the old writer.

## Cause

`ShareFence` replaced every answer of a closed writer, also the refusals by which a following listener sends its clients on.
At the errors that it put in their place, a share consumer keeps its leader and its coordinator, and fetches again at once.

## Fix

Three answers get out unchanged: the end of a share session, the refusal of every partition and acknowledgement of a fetch, and `NOT_COORDINATOR`.

## Test

`ShareFenceTest`. `by-hand/share_consumer_stays_with_deposed.py` has real consumers, with which the fault is a race.

## Cost

None.
