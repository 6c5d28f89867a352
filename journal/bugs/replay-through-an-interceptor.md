# A replay through a producer interceptor paid twice

IDs: none
State: fixed
Found by: a model testing replay, from a lead

## How it showed

The writer's client settings named an interceptor that adds a header. A second replay wrote all 20 records again.

## Cause

A copy is known by a digest of its content, headers included, so the changed copies passed for other records. The digest came with [judging by the log](guessed-fates.md).

## Fix

The replay's producer ignores `interceptor.classes`. A Java agent in the command's own JVM that adds headers would do the same harm (0.5.0 K197). So the replay's serializer, which Kafka calls after any such agent, puts the headers back (`ExactHeaders`).

## Test

The first step of `cases/replay/replay_under_quota.py`, which also loads such an agent. On 0.5.0 it stores all 20 records twice.

## Cost

None.
