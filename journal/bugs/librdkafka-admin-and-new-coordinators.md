# Cases hung or crashed when they asked a new coordinator about a group

IDs: 0.5.1 CI, `migration/group_that_zookeeper_cannot_fence.py`
State: librdkafka's; the tests' helper is replaced
Found by: CI, on slow cores, and a model mending that

## How it showed

The first commit on a new stock cluster got no answer in 60 s. With the first mend, another case died of a segmentation fault.

## Cause

Two bugs of librdkafka 2.13.2's admin client:

| The broker says | The client | Shown by |
|---|---|---|
| `COORDINATOR_NOT_AVAILABLE` to three lookups, which take a third of a second | Forgets the call until one of its connections changes | Stock Kafka 3.9, with ZooKeeper frozen for 4 s |
| `NOT_COORDINATOR` or `COORDINATOR_NOT_AVAILABLE` to `OffsetFetch` | Follows a null pointer to the consumer group that it does not have | A mock broker |

A cluster makes its offsets topic at the first lookup, unless a link has done so. The second bug could end any case that read an offset just after a start or an election.

## Fix

`lib.position` asks in a child process, which repeats an unanswered question each second. A crash counts as the error that causes it, and is waited out as that error always was. A commit on a stock node reads first.

| Option, by reading | Why not |
|---|---|
| Describe the group before every commit | After a lossy failover that makes the committer count as informed |
| A consumer, or requests built by hand | The product answers those differently |
| Short timeouts | The client frees a call that times out, and uses it when a connection next changes |

## Test

The frozen ZooKeeper failed the old helper as in CI, and passes now. Against the mock, the old helper crashed at both errors and the new one did not.

## Cost

One more Python process in each case that reads an offset.
