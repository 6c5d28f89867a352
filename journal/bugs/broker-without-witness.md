# A broker that the witness did not admit showed nowhere

IDs: op2-4
State: fixed
Found by: a model testing the operator's tools

## How it showed

One of the writer's three brokers was missed when their certificate for the witness was replaced. `check` passed. The standby's death alone then stopped that broker's writes, and no problem named it.

## Cause

A broker reported a failed connection only while its own open one worked, and otherwise took the witness for down. The driver, which reports that, speaks through any broker.

## Fix

A broker that cannot reach the witness asks another whether it can, and then reports `cannot-connect`.

One broker's wrong `peer.*` login was hidden alike: `check` passed with no problem. A broker that reaches the other cluster only through another now reports `cannot-connect` too.

## Test

`cases/permissions/broker_without_witness.py`.

## Cost

While the witness or the other cluster is down, one more call from each broker every five seconds.
