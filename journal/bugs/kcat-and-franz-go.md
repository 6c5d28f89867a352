# kcat exited at a switchover, and franz-go failed records at a cut-off standby

IDs: K51, K84
State: fixed
Found by: a model testing running clients

## How it showed

kcat exited at one of four switchovers with equal node IDs. franz-go aborted a transaction while the line was cut.

## Cause

librdkafka closes a socket when its node ID moves to another address, and kcat exits once all are closed. franz-go takes a connection that closes on its request for a missing login.

## Fix

Carried over from [the refused work](../assumptions-about-clients.md): each cluster has its own aliases, librdkafka is not hung up on while it follows by itself, and franz-go's Metadata gets an error. This covers only franz-go's part of K84.

## Test

`FranzGoIT`, which speaks in that library's name. `KcatIT` is a race, and runs by hand with `-Dkcat=PATH`.
