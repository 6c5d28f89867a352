# `link accept-deletion` dropped every kept copy of that name

IDs: none
State: fixed
Found by: a model that read release 0.5.0 for further breaches of its rules

## How it showed

A topic was deleted by accident, made again, and deleted on purpose. Accepting the second deletion destroyed the only copy of the first.

## Cause

The command went by name.

## Fix

It refuses a name that several copies have, as `restore-topic` does, and takes an ID in its place. A flag for the ID would be ignored by a driver of 0.5.0, which would drop them all.

## Cost

A script that frees several namesakes must name each.

## Test

`logs/standby_keeps_what_nobody_gave_up.py`.
