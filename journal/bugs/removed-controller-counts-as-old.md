# A controller that had left the quorum counted as an old release

State: fixed
IDs: rerun-2
Found by: a model running older cases again

## How it showed

`check` said `upgrade-unfinished`, though every running node had the same release.

## Cause

Kafka keeps a controller's registration. The protocol's version counted only voters, but the list of releases did not.

## Fix

That list has only voters too.

## Test

`NodeReleasesTest`.

## Cost

By reading, not measured: none.
