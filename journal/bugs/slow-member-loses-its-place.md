# A living member with slow heartbeats lost its place at a lossless flip

IDs: 0.5.0 K151
State: fixed; open for [a take-back under classic librdkafka](take-back-expels.md)
Found by: a model reading [the price of a mend](../small-cures-of-flips.md)

## How it showed

A newcomer joined just after a switchover. A Java member whose heartbeats were 200 s apart was expelled within seconds, in both protocols.

## Cause

A newcomer leaves unheard members 5.5 s, so that a dead one's successor does not wait out its session. Nothing asked whether a living one beats that often.

## Fix

Only members that are known to beat at least every 5 s get the short session (`Paces`). Under the newer protocols the broker sets the interval. Under the classic one no request gives it,
so the writer measures it, and notes each generation in which all of a group's members are quick.

| Option | Finding, by reasoning |
|---|---|
| No short sessions | Every successor waits 45 s again |
| A third of the member's session | That is only a convention, and a default successor would wait 15 s |
| Note the members that are seen to be slow | A flip within a member's first interval still expels it |
| **Note the groups that are seen to be quick** | Chosen. What is not known costs only time |

**Left:** a quick member that needs over 5.5 s to find the new writer looks dead. And classic librdkafka ends its own session in a long take-back, which no broker can prevent.

## Test

`cases/groups/replaced_at_a_flip.py`, which failed for both protocols before the fix. It also has a member that dies before two heartbeats.
`by-hand/member_frozen_at_a_flip.py` is expected to fail for a quick member that comes late.

## Cost

One note for each generation of a classic group. A dead member's successor waits out its session if the group has a slow member, or one that has not beaten twice, or if the old writer ran 0.5.0.
