# A member with `by_duration` skipped records at a failover

IDs: cli2-3
State: fixed; open for what the README's known issues list
Found by: a model testing clients

## How it showed

A Java member with `auto.offset.reset=by_duration:PT1H` had a position but no commit in one partition. After a failover that lost nothing, it never got that partition's 50 oldest records.

## Cause

The failover dismissed it, and it counted its hour back from its return. Only a question for "latest" was [led back](members-without-offsets.md).

## Fix

A start holds the time when it was noted. The leader moves a returning Java member's question for a timestamp back by as long as has passed since, and a second for the clocks (`Resets`).

## Test

`cases/groups/start_behind_the_records.py`.

## Cost

The request does not say why it is made. So `offsetsForTimes` gets too early an offset as well, from when such a member has been told "no offset" until it fetches.
