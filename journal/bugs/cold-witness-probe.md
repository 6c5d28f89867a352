# `link create` took a witness that had just started for unreachable

IDs: none
State: fixed
Found by: a model starting sandboxes on a busy machine

## How it showed

Two of four sandboxes failed with "cannot reach a witness (request timed out)".

## Cause

The probe had 2 s, for the first call of both a new witness and a new HTTP client.

## Fix

It has 8 s.

## Test

`LastResortTest` has a witness that takes 4 s to answer.

## Cost

A silent witness is reported 6 s later.
