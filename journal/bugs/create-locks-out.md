# `link create` locked running applications out

State: fixed
Found by: a model trying the product as a buyer would

## How it showed

`link create --topics 'pay.*' --follow-listener CLIENTS` passed its dry run. Then every send to another topic on that listener failed, 911 in one run.

## Cause

A following listener serves only its link. Only `link alter` asked what was in use, and only of the names that it dropped. Giving an existing link one more listener had the same gap.

## Fix

Each broker notes the topics and groups that are read or written on each direct listener (`ListenerUse`), where Kafka authorizes them. Both clusters' inspection asks their brokers,
so `link create`, `link alter` and their dry runs refuse alike. `--drop-in-use` is the way on.

The guard of `link alter` goes by files' times and groups' members. That was not reused: it cannot tell listeners apart, so it would refuse every cluster that has a busy unlinked topic.

## Test

`cases/links/create_locks_out.py`. On 0.3.1 the command exits 0.

## Cost

One look-up in a map for each name in a request on a direct listener; not measured. A broker knows nothing from before its start, and one of 0.3.1 nothing at all.
