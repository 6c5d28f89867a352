# The webhook ignored its settings for TLS versions and ciphers

IDs: 0.5.0 field-13
State: fixed
Found by: a model testing monitoring

## How it showed

Limited to TLS 1.3, it sent its secret over 1.2.

## Cause

Kafka applies those settings to each engine, and the webhook took only the context.

## Fix

Its sockets get the versions and ciphers of such an engine.

## Test

`cases/platform/settings_are_obeyed.py`.
