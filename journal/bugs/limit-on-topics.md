# Nothing kept a link below the size at which its cuts fit

State: fixed for links that keep to the limit
Found by: a model reading the manual's limits

## How it showed

By reading. The cuts are stored in one batch, after the seal. Beyond about 70,000 topics that would be refused, and nobody would write.

## Fix

`LinkSize` bounds a link, and the controller, `link create` and `link alter` refuse to pass it. No flip asks. The manual's 70,000 assumed small offsets, no
log starts and no closed partitions; with all of those it is 30,000.

Storing the cuts in slices, as reports are, would remove the limit. It was not built: every broker reads them as one attachment, and the recovery point's pieces have a bound of the same order.

## Test

`LinkSizeTest` encodes the largest cuts of a link at the limit. The refusals were tried by hand, on a build with a limit of 30, since a real link at the limit is too heavy for the suite.

## Cost

A request that creates linked partitions counts the cluster's topics once. A link that an earlier release let grow beyond the limit fails `check`, and its flips are as unsure as before.
