# `lost` said 0 after the verdict was withdrawn during the rejoin

IDs: suspects-3
State: fixed
Found by: a model staging a code review's suspicions on release 0.5.0

## How it showed

A partition's only replica lost power between a lossless verdict and its cut, and returned short after the rejoin had begun. `lost` called 47 acknowledged records unacknowledged, and a replay left them out.

## Cause

The old writer asked for the verdict once, while that partition was pending, and stored it. `lost` preferred that to the new writer's later word.

## Fix

The new writer gives no lossless verdict while a cut is pending, and the rejoin asks again. Asking before each range would have left the earlier ranges wrong. `lost` needs both clusters' word, and gives no complete zero while a cut is pending.

## Cost

After a lossless failover, a rejoin saves no suffix until every partition is cut. It could not end before that anyway.

## Test

`replay/verdict_withdrawn_in_the_rejoin.py`.
