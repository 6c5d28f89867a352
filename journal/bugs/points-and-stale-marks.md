# A point can keep a commit without its input, or miscount a late marker

IDs: K15, K16
State: open
Found by: a model testing producers and transactions, from the code and the manual

## How it showed

The first in 1 of 10,000 simulated runs; the second only by reading. Neither has been staged on real processes.

## Cause

An offset without a leader epoch is taken to be covered by a mark from before an unclean election that the standby has yet to hear of. And version 1 markers are
matched to commits by counting, so one that the network delays past its retry, which tears a transaction on stock Kafka too, shifts the count.

## Fix

None was tried, for lack of time. For the second, a leader could refuse a request for markers that a later one of the same coordinator has overtaken.
Correlation IDs start again with the sender, though, and a wrong refusal would hold every transaction of that broker.

## Test

None was built. The sandbox cannot delay one request between two brokers of a cluster, so the second would need a hand-made marker that lands between two rounds.

## Cost

None.
