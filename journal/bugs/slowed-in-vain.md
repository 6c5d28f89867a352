# A degraded link slows its producers, and stays degraded

State: fixed
Found by: a whole run of the suite, at 057312be. The case had passed in the run before

## How it showed

The line carried 2 MB/s, and a producer wrote 2.5. The writer began to slow it 26 s after the standby was back, and gave up after its minute. The link had not returned after three.

## Cause

Two were found. That run logged no rates, so their parts in it are not known.

- `Overload` judged by one period of 4 s, and a full line delivers in lumps. One empty period ended a try, and a minute's rest followed however short the try had been, or however close it had come.
- A copy that had nearly caught up left its backlog's connection with about 4 MB still on the line, and fetched them again. In three of three traced runs, that undid about 10 s of braking.

## Fix

[Several periods, a second minute, and a copy that stays while its answers queue](../returning-at-full-size.md).

## Test

`OverloadTest` has lumps of 1.5 to 7.5 s, and fails for four of the five without the fix. `LanesTest` has the copy's rule.
`cases/logs/slowed_until_level.py` is again exactly as it was before it became an expected failure. It passed 12 of 12 times with the fix, on 32 cores with a load of 50 to 270.
