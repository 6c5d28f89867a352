# SCRAM keys crossed in the clear behind a loopback bootstrap address

IDs: none; a lead on permissions
State: fixed
Found by: a model testing permissions, from leads in the code

## How it showed

The line had no TLS, the link named the writer by a loopback address, as of a local proxy, and its broker advertised another. A new user's keys crossed.

## Cause

Only the link's own addresses were judged, although calls also go to those that the brokers advertise.

## Fix

Both are judged. An address counts once the driver has stored it, which it does as it learns it.

## Test

`cases/permissions/keys_in_the_clear.py`, which fails on 0.3.0.

## Cost

Such a pair needs TLS, or its passwords set on each cluster.
