# Consumers that are not dismissed skip records, or results

IDs: K3, history-5
State: open
Found by: a model testing consumers and groups

## How it showed

With `assign()`, librdkafka skipped 799 surviving records, a paused Java consumer 300 new ones, and a pipeline left 30 of 100 inputs without a result.

## Cause

[No answer of a broker](../own-positions.md) makes such a client drop its buffer and go back.

## Fix

A gap in the offsets after the cut mended K3 in a trial. But the rejoin then kept 300 lost records while `check` passed, an idle group lagged by 2^33, and what it stores is permanent. It does nothing for history-5.
Refusing the pipeline's commit would not help, since its next one passes the same inputs.

A second trial answered a position check with the offset that the client's group had at the failover, in place of the cut. The pipeline then went back, and made all 100 results. The other two consumers skipped as before.
It was not kept. A check names no group, so the trial read that from Java's default `client.id`, and librdkafka's clients all share theirs. A consumer that never commits has no such offset.
By reading, the pipeline still loses its results if it stops between its commit and its next poll, and a consumer with `auto.offset.reset=none` would fail at a sound position.

The failover's runbook has the steps that keep these applications right.

## Test

`cases/groups/own_positions.py`, expected to fail.
