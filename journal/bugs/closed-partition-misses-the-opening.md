# The first requests after a lossy failover could miss being noted for a closed partition

State: fixed, by reading
Found by: a model that read the users of `Broker.beforeMetadata`

## How it showed

It has not shown. A reader that is not noted can be out of range once the partition opens.

## Cause

A broker publishes its view before it tells its components, and `LateStarts` set its flag only when told.

## Fix

It works the flag out from the view that the request sees.

## Test

`LateStartsTest` sends the requests before any component is told. `SequenceGapsTest` has the same mistake in `SequenceGaps`. Each fails with its fix taken out.

## Cost

None.
