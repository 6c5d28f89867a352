# A lossless failover brought back an instance that a start had fenced

IDs: 0.5.0 K53
State: fixed; open for an ID that no link names, and whose last transaction was unlinked
Found by: a model reading the design of [stale shadows](../stale-shadows.md)

## How it showed

On a link of some topics, a producer started again through a direct listener while the writer was cut off. After the failover its predecessor went on.

## Cause

A start names no topic. Unless that broker had seen the ID's last transaction, it was answered after a second, as a bystander's.

## Fix

An ended transaction keeps [its owner](../one-owner.md), so a start waits for that link. Where the owner is unknown, a start that fences somebody waits until one of the synchronous links lets it go.
The first form waited for every link. `id_changes_links_at_a_switchover.py` then hung, since one link's shadow held up a start for the other.
A link that has degraded now lets it go only if all have, and a lossless failover takes a later epoch from the other links' shadows, unless the successor has a transaction under way there.
A link that is alone after its failover lets it go too. At first it did not, and `promotion_beside_a_held_link.py` hung behind the other link.
An ID that a link names with `--transactional-ids` waits for that link on every listener, whatever it wrote last.
Any other whose last transaction was unlinked does not wait, even if its next one is a link's.

That remainder has no fix within the promises. The new writer has the same bytes with and without such a start, so only two rules can work. The first was built, and the second judged by reasoning.

| Rule | What it breaks |
|---|---|
| That start waits for the link too | An isolated writer cannot degrade, so its unlinked applications could not start again. They must not wait for a link. With it, librdkafka could not start within 60 s in `unlinked_beside_a_lost_link.py`, where the link waits for a standby that is cut off |
| A failover fences every ID that last wrote outside the links | Unlinked transactions raise the epoch unseen, so it must fence the live instance too, even if there was no start. After a lossless failover no producer may need a restart |

The first rule costs only availability, and a fix is otherwise kept at that price. It was left out because the promise that unlinked applications wait for no link was not to change in this release.

## Test

`cases/producers/lossless_on_a_link_of_some_topics.py` and `start_beside_two_links.py`. `start_beside_a_paused_link.py` has the degraded link, and `start_that_crossed_elsewhere.py` the other shadow.
`start_of_an_unlinked_id.py` first shows that a named ID waits, and is then the expected failure.

## Cost

While the link waits for its standby, an unlinked ID cannot start again unless it has had a transaction since the link was made and upgraded. Nor can a degraded link's ID that has had none since the last flip, on a direct listener.
