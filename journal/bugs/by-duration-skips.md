# A member with `by_duration` skipped records at a failover

IDs: cli2-3
State: fixed
Found by: a model testing clients

## How it showed

A Java member with `auto.offset.reset=by_duration:PT1H` had a position but no commit in one partition. After a failover that lost nothing, it never got that partition's 50 oldest records.

## Cause

The failover dismissed it, and it counted its hour back from its return. Only a question for "latest" was [led back](members-without-offsets.md).

## Fix

A start holds the time when it was noted. The leader moves a returning Java member's question for a timestamp back by as long as has passed since, and a second for the clocks (`Resets`).

The request does not say why it is made, so at first `offsetsForTimes` was moved back too. Now the leader refuses such a member's question once, with an error that Java retries.
A reset then counts back anew, while a search repeats its timestamp. Only the first is moved (`AskedTimes`).
That made Kafka Streams skip, whose `byDuration` is such a search (bgrp3-1, found by a model testing the fix). So a stream thread's is always moved.

## Test

`cases/groups/start_behind_the_records.py` and `AskedTimesTest`.

## Cost

From when such a member has been told "no offset" until it fetches, each of its questions for a timestamp takes one retry.
An application that counts back by itself gets a true answer, and so begins later than it did at first.
