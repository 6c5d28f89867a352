# Among hundreds of deletions, the first could be carried out last and time out

IDs: ci-deletions
State: fixed
Found by: the CI, on a machine whose cores were 2.2 times slower

## How it showed

`links/many_deletions_at_once.py` got `REQUEST_TIMED_OUT` for 21 of 600 deletions. On two shared cores it was 103. The topics were deleted all the same.

## Cause

An answer waits 60 s from when its deletion is stored. Kafka forwards the requests one by one, which took 50 s on those two cores. The driver took its batches in a hash table's order, so a deletion from the first second could be in the last batch.

Three costs also grew with the square of the number. In a profile of about 1,700 samples:

| Work | Samples before | After |
|---|---|---|
| Each waiting answer had a timer of its own, and looked again every 25 ms | 207 | 40 |
| Each change of the metadata read every stored deletion three times | 208 | 128 |
| The controller copied all of Twinlog's state several times for each topic that it set aside | 67 | 23 |

## Fix

`DeletionQueue` gives the driver the oldest first. An answer's 60 s begin anew whenever a deletion of its own or of an earlier answer on that broker ends, so they limit a standstill and not a queue. The answers share a timer, and look only at a new view. The controller copies the state once for an operation.

A guess was wrong: that the quadratic work was most of it. The largest part is Kafka's own for each log that is set aside, on the metadata thread.

## Test

`DeletionQueueTest`, and the case. It is unchanged, and gives each answer 90 s. On a loaded machine the last came 51 s and 56 s after the last request. On an overloaded one, before the 60 s were made to begin anew, 222 were still waiting at 90 s.
A form that waited only for progress was withdrawn: a model that reread it found it looser, and that limit had not failed in the CI. No test shows the 60 s beginning anew.

## Cost

The order is in memory, so a new driver starts with the order of the keys.
