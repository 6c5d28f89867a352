# `check` failed for an expired copy of a renewed root

State: fixed
Found by: a model testing operators' routines

## How it showed

A root was renewed with its key. A listener's chain still carried the old copy, every connection worked, and `check` exited 1.

## Cause

Any expired certificate of a chain blocked.

## Fix

`Chains` leaves out an authority that the node's trust store has renewed, and a root's copy only warns. Looking at the leaf alone was rejected: an expired intermediate does end connections.

## Test

`ChainsTest`.

## Cost

The node's own trust store stands in for the other side's. A fresh connection that fails is reported by itself.
