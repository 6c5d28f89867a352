# A silent region on 2 x 12

## The questions

1. When a region is cut off and then loses power, are default Java clients back in time, with every promise kept? One machine can only imitate a network that drops packets, and the target names at least 2 x 12.
   `kestrel` cannot answer it: a region that is dark for 45 s outlasts its retention.
2. Did the cures for [the traced tails](tails-on-a-dozen.md) work? They should be known to before 2 x 48 is borrowed.
