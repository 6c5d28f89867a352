# The webhook sent a withdrawn verdict under the first one's ID

IDs: none
State: fixed
Found by: a model reading the webhook's code

## How it showed

It was not staged on processes. A failover whose `lossless` changed was sent again with the same `id`, so a receiver that drops repeats would miss the loss.

## Cause

Both are one event in the history.

## Fix

A lossless failover's `id` ends in `/lossless`.

## Test

`WebhookTest`, which fails without it.
