# Leads on groups that were not brought about

IDs: none; leads from reading, and from the refused 0.4.0
State: open
Found by: a model reading the code of groups

## How it showed

| Lead | On this tree |
|---|---|
| `Following.copy` takes a half-read shadow for whole during a rejoin | Staged, and [fixed](half-copied-offsets-shadow.md#the-same-on-an-old-writer) |
| A librdkafka member reads out of order once | Still so if its dismissal takes over 10 s, as with a longer heartbeat interval |
| A `latest` group whose start had not crossed | [Still so](members-without-offsets.md) |
| A restarted pipeline waited 103 s for an old member after `--abort-open-transactions` | Seen once, and not tried again |
| kafka-python's commits seemed to stop after a switchover | Not tried again |
| A stray reader of the standby commits at a switchover | By reading, a commit is either written before the settlement, which replaces it, or refused until the settlement has dismissed its member |

## Cause

For the second, a leader cannot tell a member's position check from another consumer's, and so holds both back for a fixed time.

## Fix

A longer wait for the second would stop each librdkafka consumer that uses `assign()` for as long.

## Test

`LongOutageIT` has the first.
