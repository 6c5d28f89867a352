# Hundreds of deletions degrade a healthy link, or use up the workers

IDs: suspects-9
State: fixed
Found by: a model that staged the suspicions of a code review

## How it showed

Deleting 600 topics at once degraded the link, in 4 runs of 4. Behind a cut line, 436 of 800 deletions got `UNKNOWN_SERVER_ERROR`, and 23 no answer.

## Cause

Each request blocked two workers. And the standby had to set all the copies aside within the 10 s that one change may wait.

## Fix

A request holds no thread. The driver [carries the deletions out](../the-standby-deletes-first.md), in at most four batches of 50 topics, and each waits for the standby by itself.

## Test

`cases/links/many_deletions_at_once.py`, behind a cut line: on 0.5.0, 236 of 600 fail. No test has the healthy link, since its outcome depends on the machine's load. In one run by hand, 600 deletions took 34 s and degraded nothing.
