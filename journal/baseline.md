# The baseline

Later versions are timed against the commit `184505cde322eae1c61bb9c8082f0db1e93ec843`.

It is the first commit on which the demo (five runs), `smoke` (seeds 1 to 5) and `wide` (seed 1, on one machine) all
passed. It has the drill and `twinlog bench`.
On 32 cores its `wide` gave 16.7 s for a switchover with a 5.0 s write gap, 6.7 s for a failover, 42 s for a rejoin and a point age of 13.4 s.

It is a yardstick, not a release to run: it lacks the fixes in [abort-index.md](abort-index.md) and at the end of
[group-clamps.md](group-clamps.md).
