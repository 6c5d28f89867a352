# For five minutes, Java producers knew one broker of a returned region

IDs: 0.5.0 K108
State: fixed for idempotent producers; not measured among many brokers
Found by: a model running [flips at full size](../flips-at-full-size.md#the-socket-to-the-standby)

## How it showed

The writer died within five minutes of the standby's return, and default producers needed up to 45 s.

## Cause

While a region is down, the writer lists one of its brokers. A producer asks again only after five minutes, and had to find that one among 48 dead ones.

## Fix

Once the region answers, each broker closes the connections on which such producers wrote meanwhile, 200 a second (`Uninformed`). Refusing one write would also make them ask, but would let later batches overtake it.

## Test

`cases/clients/region_returns.py`. Without the fix the producer knew only the alias after a minute.

## Cost

One reconnection for each. Producers without idempotence are left alone, since a write that is cut short could be doubled.
