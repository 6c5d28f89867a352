# A coordinator with a kept transaction never settled on a cluster without shadows

State: fixed
Found by: a model that read the fix of [a kept transaction without its offsets](kept-without-its-offsets.md). No release has it

## Cause

On a link of some topics or groups, a lossless failover asks the shadow of the offsets whose a kept transaction's offsets are, and waits while that is silent.
An old writer makes its shadows at its first switchover, by a call to the new writer. If that dies first there is none, and after the failover back the coordinator waited for good.

## Fix

While a shadow is stale, the cluster's own log is asked. It has the last word on everything else too.

## Test

`cases/producers/kept_without_shadows.py`. Before the fix its commit was still unanswered after 60 s.
