# `replay --all` could not succeed with two links or one strict topic, and wrote to any cluster

IDs: accounts-11
State: fixed
Found by: a model testing `lost`, reports and replay

## How it showed

With two links 0 of 200 records came back, and the error blamed `--writer`. One topic with a limit on timestamps blocked all others, and was not named.

## Cause

One transaction was filled from all ranges, and the first error ended the run. Nothing compared `--writer` with the link.

## Fix

A transaction ends where its set of topics changes. A refusal aborts it, names the topic, and the run goes on with the same producer: a new one could have been
overtaken by another replay in between. `--writer` must be one of the link's two clusters.

## Test

`cases/replay/replay_two_links.py` and `fates.py`.

## Cost

More and smaller transactions where many topics lost records.
