# Flink on a Java client before 4.0 would restart for ever after a failover

IDs: K71
State: fixed
Found by: a model testing the client matrix

## How it showed

By the connector's source; that connector was not run. With single requests, a repeated commit got the same error each time.

## Cause

Flink never aborts a refused commit. It gives it up only on "fenced" or "unknown producer", and those clients got neither.

## Fix

A repeat of a refused commit, with no abort between, is fenced.

## Test

`cases/producers/stale_requests.py`.

## Cost

Such a client that retries a commit whose refusal it never got is fenced.
