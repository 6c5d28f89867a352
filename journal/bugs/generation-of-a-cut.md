# A purge by generation took another failover's records

IDs: more-10
State: fixed
Found by: a model testing the causes of other finds

## How it showed

What a failover cut off on the new writer was listed under the generation before, with an older loss.

## Cause

It was filed under the link's generation, which rises only when the link opens.

## Fix

`Saved.generationOf` files a cut under the generation that it begins. The commands refile what 0.3.0 saved, by the failover's report.

## Test

`cases/replay/cut_off_twins.py`.

## Cost

`--generation` chooses these ranges by a number one higher than in 0.3.0.
