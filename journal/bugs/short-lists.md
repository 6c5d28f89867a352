# Lists of groups and transactions were short, with no error

IDs: cli2-2, bperm-4
State: fixed
Found by: a model testing clients and connectors

## How it showed

On a following listener, `listGroups` and `listTransactions` gave 0, 5 or 8 of 12 at each of five switchovers. A writer without a lease gave 0, again and again.

## Cause

A broker that did not write answered with an empty share, as the writer's brokers list everything. But the client may have been told of this cluster alone.

## Fix

Only a standby that has served nobody for five seconds gives an empty share, and only to a client that is told of both clusters (`Listings`). Others get `NOT_COORDINATOR`.
librdkafka lists from old metadata, so a connection on which it was served is closed.

The tester's control gave one short list of groups at a broker's restart too, which was not traced. The tester also saw `listTransactions` throw "Unexpected key set". By the client's source it does so whenever a broker hangs up on that call. [Stock Kafka does the same](../clients-on-stock-kafka.md) when a broker stops.

## Test

`cases/flips/admin_clients.py`.

## Cost

A list can fail for five seconds after a flip, and so does librdkafka's first one, however late. A list of Java 3.9 that is under way when the standby falls silent times out. A model testing the fix saw both (bperm-4).
