# At a switchover Java 3's admin client failed a change, and listed a transaction twice

IDs: route-2
State: fixed
Found by: a model testing applications and admin clients

## How it showed

On a following listener, Java 3.9's `incrementalAlterConfigs` failed with `NotControllerException`, and its `listTransactions` had one ID twice. Each came in 3 of 5 switchovers.

## Cause

A fenced writer answers a change with `NOT_CONTROLLER`, so that it is repeated. Before 4.0 Java does that only for topics and partitions.

Such a client is also told of both clusters' brokers. The old writer gave its share of the list, and the next one kept the request until it opened, and then gave the same.

## Fix

A broker hangs up on such a client in place of that answer to a change of settings or ACLs (`Withdrawals#needsHangUp`). A cluster that is being promoted fails the list at once, for any client that knows both.

## Test

`cases/clients/old_admin_at_a_switchover.py`, which without the fixes fails in both ways. It changes no ACL.

## Cost

Such a list fails during a failover's promotion too, where it used to wait.

The tester also saw `kafka-leader-election.sh --all-topic-partitions` refused on a following listener. That names Kafka's own topics too, which no link has, so it needs a direct listener.
