# At a lossless failover a producer of transaction version 1 may have to abort twice

State: open
Found by: a model's [independent check](../independent-check-0.5.md) of 66baebc4 and e1c66f7b

## How it showed

The drill's `lossless-producer-kept`, once in `chaos-small` with seed 5202 and twice in the five failovers of `power-loss` with seed 5402, both with `--mode sync`.
A Java producer aborted the transaction that was open at the cut. Its next one, begun after the failover, failed with `UnknownProducerIdException`. After that abort it went on.
No record was lost or doubled.

## Cause

It takes no new identity at the first abort; see [the lossless promotion](../lossless-promotion.md).

## Fix

None yet. The drill's rule was not loosened, so such a run fails.

## Test

Only the drill, by chance.
