# A slow switchover expelled live members

IDs: clients-4
State: fixed
Found by: a model testing consumers and groups

## How it showed

A member with a session of 10 s lost its partitions during a fence of 15 s, and read up to 900 records twice.

## Cause

The gate refused its heartbeats before Kafka renewed its session.

## Fix

The gate renews the session and then refuses.

## Test

`SessionsIT`.
