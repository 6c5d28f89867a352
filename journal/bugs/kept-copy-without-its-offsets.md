# `restore-topic` gives a group no offset, or a stale one

IDs: tools-7
State: fixed
Found by: a model testing the operator's tools

## How it showed

A group of another link had no offset in the restored topic. A group that was rewound from 50 to 30 while the link was paused had 50, and so would skip 20 records.

## Cause

Only the groups of the topic's own link were collected. And they were collected once, 2 s after the deletion, however far behind the shadow was.

## Fix

A standby keeps the offsets of every link of the pair, and a writer those of all groups. Offsets from a shadow that had not reached the deletion are collected again once it has. A writer whose link is paused keeps its own copy.

## Cost

A deletion during a pause frees the writer's disk only at `link accept-deletion`, or after 7 days.

## Test

`cases/links/kept_copies_have_their_offsets.py`.
