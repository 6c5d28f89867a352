# `verify` called logs the same that it had never read

IDs: ops-1, tools-6
State: fixed
Found by: a model testing the operator's tools of release 0.5.0

## How it showed

The standby lacked 50 records of a topic that the caller might not describe. `verify` exited with 0.

## Cause

It took its partitions from Kafka's list of all topics, which leaves such topics out.

## Fix

It plans from the link's own list, the writer's included, and asks by name for any that it does not see. Kafka then says that it is forbidden, and `verify` refuses.

The same model read that a copy which ends before an empty log starts passed too. That is now a difference, unless it catches up.

## Cost

Run against a standby, `verify` needs Describe on the writer's cluster too, which the manual's operator has.

## Test

`replay/verify_hidden_topics.py`, and `ComparisonTest`.
