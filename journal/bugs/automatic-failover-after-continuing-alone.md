# An automatic failover deposed a writer that had continued alone

State: fixed
IDs: auto-5
Found by: a model testing automatic failover and several links

## How it showed

All three sites lost each other, and the operator let the writer continue alone. The standby reached the witness first, and failed over, "losslessly". Both took writes, and 100 confirmed records left the log.

## Cause

The standby acted on a silence of any length.

## Fix

[It has 30 s, and `continue-alone` is refused for 40](../only-a-named-cause-degrades.md#an-unordered-flip-against-the-operators-word). So a failover that anything holds up for longer needs an operator.

## Test

`cases/flips/all_sites_apart.py` and `NamedCausesTest`.

## Cost

By reading, not measured: with automatic failover, `continue-alone` comes 40 s after the writer stopped at the earliest, and a failover that is held up for 30 s needs an operator. b2c90192 had neither limit.
