# `no-growth` misses small leaks, and the long series of drills never ran

IDs: K65, K66
State: open for one bounded kind of leak, and for the long series
Found by: a model reading the checker and its history

These are gaps in the testing, and no known fault of the product, so there is no expected failure.

## Half a mark a flip

It was said that `no-growth` misses this about half the time. [That figure](../faults.md#fifty-flips) came from adding bytes to the sizes of whole snapshots, so only `snapshot_kb` could see it.
Real marks show in other measures too:

| What each piece of the recovery point gains in two flips | Measure | Caught |
|---|---|---|
| A mark of a partition that is gone | `marks` | In 20 of 20 seeds of `GrowthCheckTest`. That test fails with a slack of 20 instead of 2, which the older one of a whole mark allowed |
| One more mark of a partition that it marks already | `metadata_kb` | In 20 of 20. That test fails if repeated rows are not weighed |
| A needless mark of another live partition | `snapshot_kb` | **Still about half the time** |

The last kind ends by itself, at 64 pieces that each mark every partition. Marks per piece would show it, but we expect that to rise on a slower machine too, and have no series of its noise. So the rule is unchanged.

## The long series

Thirty `chaos` seeds in a row have not been run, nor a secured `chaos`. `chaos-small` has the same steps and faults, and has passed secured with seeds
[6004, 6005](../independent-check-0.5.md) and [7003](../third-check-0.5.md), the first of them after a mend.
