# The standby's stale refusal killed clients that the writer allows

IDs: field-14, more-8
State: fixed
Found by: a model testing permissions and following listeners

## How it showed

With the line cut, 39 of 40 Java producers of a new user died of a refused login, and 6 of 10 librdkafka producers with a new grant of a refused producer ID.

## Cause

A following listener gave final refusals from its own copy of the permissions.

## Fix

Only the writer refuses for good. Elsewhere a refused producer ID or coordinator hangs up, a refused linked topic is retriable, and so is a login while the broker hears from no writer.

## Test

`cases/permissions/stale_refusals.py`, which fails on 0.3.0. It also checks that a wrong password and a user without rights still get their errors.

## Cost

A client that knows only the standby's following listener, with a wrong password and the writer silent, sees closed connections and no reason.
