# One replay wrote a lost transaction and its lost copy

IDs: hist2-1
State: fixed
Found by: a model testing `lost` and replay over several failovers

## How it showed

A cluster replayed its own quarantine while it wrote, and failed again before the copies had crossed. The next replay exited 0 and paid 20 of 20 payments twice.

## Cause

The transactions of all generations were judged together, before any was written. Records outside transactions are judged one range of a partition at a time.

## Fix

Each loss is judged after the one before it is written, so the writer's log decides, also for a copy without room for its name. A transaction takes each record once,
even if two leaders saved it; that was found by reading. A dry run remembers what it would have written.

## Test

`cases/replay/replays_across_failovers.py`, and `RangeReplayTest` for the two leaders.

## Cost

The writer's logs are read once for each generation that is replayed.
