# Two `link alter` at once gave one pattern to two links

IDs: hist3-5
State: fixed
Found by: a model checking its record of clients' requests against the promises

## How it showed

With opposite writers both commands succeeded, and both clusters took writes to one topic. Both standbys stayed in REJOINING, and a vouched failover hung.
With one writer, one link stayed disarmed for good.

## Cause

Overlap was checked before anything was stored, and again only when a cluster's settings changed: too late to refuse. Neither check counted another link's pending change,
and the controller's refusal was retried for ever.

## Fix

A link gains topics or groups only when both controllers hold its claim to them: the writer's in the stored change, the standby's in `claim` (`Alteration`). A controller takes no claim, new link or new
topic that overlaps another link's settings or claim (`LinkRules.checkNames`). A refused change is withdrawn under a new revision, which ends the claim and arms the standby again.

A standby begins no release that its controller would not let end. One that release 0.3.0 left stuck takes the writer's later topics, if it has cut nothing.

To read the other cluster's links after storing the change would not do: two writers with one standby never see each other.

## Test

`RacingChangesTest` tries every order of two creations or alterations, over two and three clusters, and has three weakened forms. `cases/links/racing_changes.py`.

## Cost

Racing commands may both be refused. A change that widens a link takes one more call and commit, and is withdrawn if the standby falls silent before it has agreed.
While either cluster has a node before 0.3.1, a link cannot be widened from a cluster that has another link with another writer.
Commands that a driver of 0.3.0 serves can still race.
