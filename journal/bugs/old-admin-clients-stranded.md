# Admin clients before Java 4.0 never reached the new writer

IDs: cli2-1, cli3-1
State: fixed
Found by: a model testing clients and connectors

## How it showed

After a plain failover Streams 3.9.1 stayed RUNNING and made no result, in 3 of 3 runs. Every call of Admin 3.9.1 and 3.4.1 timed out. With `client.id=tool` they followed at once.

## Cause

A client named like an admin client was not told of the standby's brokers, to save it retries. Before 4.0 it never goes back to `bootstrap.servers`, and Streams needs it for each rebalance.

## Fix

Those releases are told (`BrokerLists.isKeptToOneCluster`). A tool with the default name is told only while the standby answers, since its lists would wait for silent brokers.

That left those that asked while the other region was dead: a second test of the clients saw Streams 3.9 stop for good at a second failover (cli3-1). Their connections are now closed
once it answers again, which makes them ask anew (`Uninformed`). The finder proposed to list a dead broker for them. That was not built: an admin client's lists go to every broker
that it is told of, and its request for them looks the same, so each list would have failed until the rejoin.

## Test

`cases/flips/admin_clients.py`.

## Cost

Some of their calls go to the standby first, and are repeated. A call that is under way when its connection is closed is repeated.
