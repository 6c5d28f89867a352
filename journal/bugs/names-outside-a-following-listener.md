# A following listener served names outside its link

IDs: field-5, field-6, field-9, K34
State: fixed
Found by: a model testing permissions and following listeners

## How it showed

An admin client deleted the other cluster's unlinked topic through a following listener. Without an authorizer, offsets were listed and a group deleted. A pattern that also matched an unlinked topic read nothing.

## Cause

Four ways led past `Scope`: requests that the controller authorizes, `partitionByAuthorized` without an authorizer, rights on the cluster, and the coordinator's own resolving of patterns.

## Fix

`ClusterRequests` checks or filters the names of the first and third kind, a hook covers the second, and patterns are narrowed where the listener is known. `ClusterAction` is denied on a following listener.

Denying the cluster's `Create` was proposed and left out: both of its uses check each name for `Describe` first, and it would have cost applications their automatic topics.

## Test

`FollowingScopeIT` builds every request type from Kafka's own descriptions, at its oldest and newest version, with and without an authorizer, on Kafka 4.4 and 4.3. Its first form failed twice for its own reasons: `DescribeQuorum` has a topic's name but knows only the metadata log, and a promoted cluster pretends to an unknown producer that it has added a partition. It now uses a real producer. No reassignment is under way in it, so the filter of that listing is not shown to bite.

## Cost

Tools that elect all leaders, or manage unlinked names, must use a direct listener.
