# A cut-over erased offsets that it had copied

IDs: 0.5.0 field-10
State: fixed
Found by: a model testing migrations

## How it showed

With the manual's privileges and a coordinator of the source down, 4 of 10 groups lost their offsets, and the cut-over succeeded.

## Cause

Kafka hid `__consumer_offsets` from the login, so the check that all its partitions have leaders passed on an empty list. Every group that no broker listed was taken for deleted.

## Fix

A copied group that nobody lists is asked for by name, and loses its offsets only on its coordinator's word. A cut-over needs to see `__consumer_offsets`, and counts its brokers among those that must not be silent. Any error for a named topic but "unknown" fails the step (`SourceCluster#whole`).

## Test

`cases/migration/hidden_from_the_login.py`.

## Cost

The cut-over needs Describe on `__consumer_offsets`. Copying does not.
