# Periodic checks share threads

## The problem

Each of 56 periodic checks and 13 loops had a thread of its own, asleep nearly always. An empty linked broker had 68 to 76 threads of Twinlog's.

## Options

| Option | Why, or why not |
|---|---|
| A fixed few threads | Many checks block, for seconds when the other cluster is silent. A few of those would stop the rest just when they matter. Not built |
| Make every check asynchronous | Rewrites 56 classes for no gain to a user. Not built |
| One timer, and a pool that grows while checks overlap | Chosen. A check holds a thread only while it runs, and none waits for another |

Loops keep their own thread, so that the lease's has no further hand-over on its way, but give it up after 15 s without work.

## Result

`jstack` of one broker a side, 75 s after `sandbox up`, one run, with both builds at the same time on a busy machine:

| | 0.3.1 | Now |
|---|---|---|
| Writer | 76 | 15 |
| Standby | 68 | 26 |

CPU time since the start was the same within the noise (19.9 and 18.6 s before, 19.0 and 20.5 s after). The standby's 26 include six of the groups' pool
and six workers.

## Still over 25 on a standby

Only the first of these two changes is in the code. One broker a side on a synchronous link, 70 to 90 s after `sandbox up`, at a load near 180:

| | Writer | Standby | |
|---|---|---|---|
| As it is | 21, 22 | 27, 29 | Two samples. The standby has 6 of the groups, 6 workers and 4 to 6 checks |
| Checks and workers share one pool, and a semaphore limits the workers | 16 to 18 | 24 to 26 | Four samples, from 60 s on. Not enough alone. |
| Also, a `Keeper` whose shadow is at rest gives up its thread | | | Written, but neither measured nor run in a broker |

The second is the real cure, since today a standby holds a thread for each partition of the offsets log that it leads, and the sandbox has only six.
