# `status --watch` showed only errors once its broker had died

IDs: none
State: fixed; not tried for `console`
Found by: a model testing the operator's tools

## How it showed

It was given one broker's address. That broker was killed, and it printed errors although the other was up.

## Cause

The command line knew only the addresses that it was given.

## Fix

A watch asks for its cluster's brokers every 5 s, and tries those too (`Remote.learnBrokers`).

## Test

`by-hand/watch_outlives_its_broker.py`.

## Cost

One `DescribeCluster` request every 5 s.
