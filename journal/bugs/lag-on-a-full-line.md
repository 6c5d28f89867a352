# Status showed no lag on a full line

State: fixed
Found by: a model testing release 0.3.1

## How it showed

With 4 MB/s of large batches on a line of 1 MB/s, `lag_records` was 7 with 27 missing, and then unknown.

## Cause

A copy knew its source's end only from its last answer, which had queued on the line for seconds. And a feed counted as silent unless a whole answer came in 2 s.

## Fix

Status takes the larger of that figure and the one from the stream of positions, whose calls are small. A feed whose bytes are still arriving is not silent.
Calling the lag unknown while answers are late was not built: it hides the figure just when it is wanted.

## Test

`logs/lag_on_a_full_line.py`. Without the fix it showed 0 with 48 missing.

## Cost

The figure can be one beat out of date, and now includes records that were acknowledged with `acks=1` but are not yet replicated on the writer.
