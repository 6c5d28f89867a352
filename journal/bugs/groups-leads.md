# Leads on groups

IDs: 0.5.0 K31; leads from reading, and from the refused 0.4.0
State: open after a lossy failover, for the second and third leads
Found by: a model reading the code of groups

## How it showed

| Lead | On this tree |
|---|---|
| `Following.copy` takes a half-read shadow for whole during a rejoin | Staged, and [fixed](half-copied-offsets-shadow.md#the-same-on-an-old-writer) |
| A librdkafka member reads out of order once | Staged with classic heartbeats 60 s apart. Fixed if it has a `client.id` of its own |
| A `latest` group whose start had not crossed | [Still so](members-without-offsets.md) |
| A restarted pipeline waited 103 s for an old member after `--abort-open-transactions` | Staged in six switchovers with four Java pipelines that close at an error. Of 24 restarts, 12 waited 47 to 50 s, and none longer. The member had sent its leave to the old coordinator, and Java does not repeat that. On stock Kafka 4.4.0, a successor waited 45 s when the coordinator had just moved, and 0.2 s when it had not. The further 56 s of heartbeats did not show again |
| kafka-python's commits seemed to stop after a switchover | Did not show in six switchovers. Four consumers, with automatic and with explicit commits, each committed on the new writer within 6 s |
| A stray reader of the standby commits at a switchover | By reading, a commit is either written before the settlement, which replaces it, or refused until the settlement has dismissed its member |

## Cause

For the second, a leader cannot tell a member's position check from another consumer's, and so held both back for a fixed time.

## Fix

A check now also waits while a dismissed member of that client ID and topic has [yet to join again](seek-after-dismissal.md), up to its session.
That was tried for the default ID too, and one dead member then stopped sound consumers of other groups for 53 s.

## Test

`LongOutageIT` has the first, and `cases/groups/before_the_next_heartbeat.py` the second. That is expected to fail for the default ID.
