# A request of 9,000 long ACLs timed out instead of being refused

IDs: 0.5.1 CI, `permissions/mass_revocation.py`
State: Kafka's; the test is replaced
Found by: CI, on slow cores

## How it showed

The client got no answer in its 120 s.

## Cause

As it builds its answer, Kafka looks each ACL up in the list of all, whether they were taken or refused. The test's names shared their first 203 characters, and its nodes run without the optimising compiler.
Stock Kafka 4.4 without the agent, on a busy machine, with every thread dump in `AclApis.handleCreateAcls`:

| 9,000 ACLs | Seconds | CPU seconds |
|---|---|---|
| Short names | 9 | 4 |
| Long names that differ at the start | 23 | 13 |
| Long names that differ at the end, as in the test | 59 | 33 |

By reading, a broker forwards a request again after 30 s. Each repeat then queues the same work, and no answer is ever in time.

## Fix

None in the product: the cost comes after its refusal, and is the same without it. The first guess was something quadratic in the guard.
An earlier refusal on the broker would have to guess which ACLs get notes.

## Test

The case sends as many bytes in 1,000 ACLs, and now also checks the refusal's reason. Its two requests of 9,000 short ACLs are as they were.

## Cost

None.
