# A fix kept every node on Kafka 4.3 from starting

IDs: denies-1
State: fixed, and never released
Found by: a model testing the fixes of permissions

## How it showed

With the new jar, a broker of Kafka 4.3.2 stopped with `Twinlog stops this node`, in 3 of 3 starts.

## Cause

[Refusing to describe linked topics](restored-permissions.md) read the topics of a DescribeProducers request. Their list has a type that only 4.4 has, and that fix had been run on 4.4 alone.

## Fix

The names are taken from the request's error response, which is the same in both.

## Test

`check-kafka` with 4.3's jars shows it, as does every test that starts 4.3, such as `cases/permissions/unknown_group_setting.py`.
