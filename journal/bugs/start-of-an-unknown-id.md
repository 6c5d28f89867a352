# A lossless failover brought back an instance that a start had fenced

IDs: 0.5.0 K53
State: fixed; open if the start crosses on another link alone
Found by: a model reading the design of [stale shadows](../stale-shadows.md)

## How it showed

On a link of some topics, a producer started again through a direct listener while the writer was cut off. After the failover its predecessor went on.

## Cause

A start names no topic. Unless that broker had seen the ID's last transaction, it was answered after a second, as a bystander's.

## Fix

An ended transaction keeps [its owner](../one-owner.md), so a start waits for that link. Where the owner is unknown, a start that fences somebody waits until one of the synchronous links lets it go.
The first form waited for every link. `id_changes_links_at_a_switchover.py` then hung, since one link's shadow held up a start for the other.
So a link that alone is behind, or whose neighbour has degraded, can still miss a start. Its failover could read the other link's shadow too; that was not tried.
An ID whose last transaction was unlinked does not wait, even if its next one is a link's.

## Test

`cases/producers/lossless_on_a_link_of_some_topics.py` and `start_beside_two_links.py`. `start_beside_a_paused_link.py` is the expected failure.

## Cost

While the link waits for its standby, an unlinked ID cannot start again unless it has had a transaction since the link was made and upgraded.
