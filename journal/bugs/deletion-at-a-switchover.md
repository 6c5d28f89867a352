# A topic's deletion failed for good at a switchover

IDs: none
State: fixed
Found by: a model testing ordinary operations

## How it showed

librdkafka's deletion of a topic, on a following listener and in a switchover's pause, got `POLICY_VIOLATION` instead of `NOT_CONTROLLER`.

## Cause

Brokers knew the fence's refusal by its words, and the version of DeleteTopics that librdkafka sends has no message. `group-setting-at-a-switchover` had the same root.

## Fix

On a following listener a refusal is final only if the broker took changes before and after it, and the controller's link is still at the same version (`TopicChanges`).
A code of its own from the controller was rejected: a broker of 0.3.1 would pass it on to the client.

## Test

`TopicChangesTest`, whose answers carry no message. It replaces the test of the wording. On real processes, 6 deletions met the pause and all got `NOT_CONTROLLER` (one run).

## Cost

One call to the controller for each refused change. An operator's own policy that refuses during a pause is heard only at the retry.
