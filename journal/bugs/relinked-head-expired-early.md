# `relinked_head` failed when Kafka's first retention check came early in it

IDs: ci-relinked-head
State: fixed; the test was wrong
Found by: the CI, on a machine whose cores were 2.2 times slower

## How it showed

"Inconclusive: not within 60 s: the standby has the records".

## Cause

The case wrote records dated 1970 and then new ones, and assumed that they shared a segment. Kafka rolls by the records' own times, so the old ones had one of their own. The first retention check, 30 s after the start, deleted it on the writer.
With a check every 200 ms, both clusters held offsets 100 to 300.

The first guess was narrower: that the check had to fall between the old records and the new.

## Fix

The topic never rolls, and gets its retention only after the new records. Retention is now checked all the time, and the case requires that the writer still has every head. No other case or IT writes records that are older than their topic's retention without wanting them to expire.

## Test

`logs/relinked_head.py`.
