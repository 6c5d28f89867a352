# The baseline

Later versions are timed against the tag `baseline`, commit `184505cde322eae1c61bb9c8082f0db1e93ec843`.

It is the first commit on which the demo (five runs), `smoke` (seeds 1 to 5) and `wide` (seed 1, on one machine) all
passed. It has the drill and `twinlog bench`. Its `wide` figures are in [performance.md](../docs/performance.md).

It is a yardstick, not a release to run: it lacks the fixes in [abort-index.md](abort-index.md) and at the end of
[group-clamps.md](group-clamps.md).
