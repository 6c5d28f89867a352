# `--mode sync` was confirmed though the standby had not heard it

State: fixed
IDs: ops-5
Found by: a model testing the operator's tools

## How it showed

A link was made synchronous behind a cut line. The command succeeded. After the writer's death a failover without `--accept-loss` lost 50 of 50 records.

## Cause

The command needed the standby's copy only for `--auto-failover` and `--max-loss`. A failover reads the mode too.

## Fix

It fails until the standby has the mode, also if that is unarmed. The change stays stored on the writer. A deposed cluster is not waited for, since its rejoin copies the settings.

## Test

`cases/links/never_means_never.py` and `NamedCausesTest`. Its story of an unheard change of principals fails once `LinkChanges` stops waiting for the standby.

## Cost

By reading, not measured: while the standby is away, `link alter --mode sync` exits with 1 where b2c90192 gave 0, and must be repeated. No write is slower.
