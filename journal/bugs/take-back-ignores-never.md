# A failed switchover let a writer with `never` go on alone

State: fixed
IDs: core-2, 0.5.0 K101
Found by: a model testing the core

## How it showed

The standby died just after the handover. The old writer took the link back, and acknowledged a write 7 s later. `never` was also accepted on a paused link, or with the standby down, and changed nothing.

## Cause

A take-back begins an unarmed generation, like any failover. Setting the policy did not look at the state.

## Fix

Under `never` only an operator's `failover` takes a link back. [The setting is stored only on a writer that waits](../only-a-named-cause-degrades.md#never), or with a new link.

## Test

`NamedCausesTest` and `cases/links/never_means_never.py`.

The case kills the new writer at the handover, which fails on 0.5.0. The operator's take-back is then reported as lossless, which an earlier version had not done.

## Cost

By reading, not measured: under `never`, nobody writes after a switchover whose new writer died, until an operator fails over. b2c90192 went on by itself, unprotected.
