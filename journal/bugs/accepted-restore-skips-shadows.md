# After an accepted restore, the standby rejoins with its old shadows

State: fixed
Found by: `WritersDiskIT`, once, in a whole run of the suite whose logs were lost

## How it showed

After the second `link accept-restore`, `check` on the standby did not pass in 90 s. The wait did not say what `check` had found.

## Cause

The rejoin's step `partitions` waits for the link's topics, but not for the shadows. A shadow that differs is held, and aligned again after 5 s. The restored
writer uses its epochs again, so the old shadow seemed to reach the new point's marks. If the topics were ready first, the standby was FOLLOWING and promotable
within about 3 s, with offsets and transactions from the history that was given up. Its next alignment then took the difference for a new loss, and
closed the writer's coordinators as `writer-short` until a third word.

In the test the topic and the shadows are nearly always held in one alignment, and so are retried together. Why they were not in that run is not known.

## How it was found

| Tried | Result |
|---|---|
| The guess that `accept-restore` had missed a log | Wrong, by reading: the second word takes every closed log |
| The class twice as it was, and twice with its brokers' threads suspended at random | Passed |
| The one test in a loop, 8 rounds, half of them with suspensions | Passed |
| Reading the logs of a round that passed | The shadows are truncated too, although the test commits nothing, and nothing waits for that |
| The shadows' retry raised to 25 s | Failed at the same wait, with `writer-short` for `__consumer_offsets` |
| Later, for 0.5.0 K176: the class once under `by-hand/jitter` on dc5c19ce, on a busy machine | Passed |

## Fix

Until the acceptance is done, a copy that has not been aligned reaches no mark, so the standby has no usable point and goes on rejoining.

Adding the shadows to the step `partitions` would have changed a call, and would wait for ever for a broker of 0.3.1.

`groups/restored_offsets_only.py` has no topic that differs. It failed on the unchanged build.

A wait for `check` now uses `Checks.assertPasses`, and so names the problems when it runs out.

## A new driver

One that took over after the first piece of the new point waited for no partition without a mark, since it took them for added topics (0.5.0 K140). It now waits for the shadows. `PointFollowerTest` has that; it was not staged on processes.
