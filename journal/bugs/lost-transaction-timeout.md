# A producer whose start a failover lost got a timeout of 60 s

IDs: connectors-10
State: fixed
Found by: a model testing producers, transactions and Streams

## How it showed

A Java 4.x producer with a timeout of 600 s died at the commit of a transaction of 80 s.

## Cause

Under transaction version 2 only a producer's start carries its timeout. With no entry, the abort that renews it used a default.

## Fix

It gets `transaction.max.timeout.ms`, which is at least what it asked for.

## Test

`cases/producers/after_link_delete.py` reads the coordinator's timeout.

## Cost

If such a producer dies in a transaction and is not restarted, readers wait up to that limit, 15 minutes by default.
