# `link apply` made the first of two overlapping links

IDs: 0.5.0 platform-10
State: fixed
Found by: a model testing migrations, rehearsals and links in a file

## How it showed

The dry run passed. The real run made one link, and was refused at the second.

## Cause

Each link was checked only against the cluster as it was.

## Fix

The links that a file makes or changes are also checked against each other, for topics, groups and following listeners.

## Test

`cases/platform/settings_are_obeyed.py`.
