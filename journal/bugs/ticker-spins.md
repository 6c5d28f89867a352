# The review of receipts ran without a pause

State: fixed
Found by: a model profiling a synchronous write

## How it showed

At 8,300 writes a second a broker reviewed its ledgers 270 times a second, where its pause of 25 ms allows 40.

## Cause

`Ticker#run` counts as resting while its task runs, so that no wake is missed. Every append wakes it, and each such wake started the next run at once.

## Fix

A wake that comes during a busy run waits for the run that is due anyway. In the spike that left 38 reviews a second, and saved 0.16 cores a broker.

## Test

`TickerTest`.
