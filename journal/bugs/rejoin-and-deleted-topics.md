# A topic that was deleted during a rejoin hung it, or counted as lost

IDs: flips-7, flips-9, accounts-10
State: fixed
Found by: a model testing flips, and one testing `lost` and replay

## How it showed

The new writer made a topic and deleted it while the old writer's rejoin was copying it. The rejoin waited for it for ever. If its job was restarted, the
new writer's own records were reported as the failover's loss. `rejoin --dry-run` failed on a topic that had never crossed, and advised dropping it.

## Cause

"The writer never got it" and "the writer deleted it" were told apart by the link's order. That stays for the whole rejoin, and a dry run has none.

## Fix

The rejoin stores `topics-sorted` once it has removed the topics that never crossed, and creates none before. Every later orphan is a deletion. A deposed
cluster counts as before that moment. `accept-deletion` refuses a topic that never crossed.

The first attempt still refused the dry run where the writer had deleted a topic: it compared stamps of two generations.

## Test

`cases/replay/topics_around_a_rejoin.py`.

## Cost

One more metadata record a rejoin. A rejoin copies no new topic until its `topics` step.
