# `link alter` confirmed principals and listeners that the standby had not heard

State: fixed
Found by: a model reading the code

## Cause

Only the failover policy was waited for. A promoted standby also goes by its own principals and following listeners.

## Fix

The command, and its repetition, fail until an armed standby has them. A pause and a throttle still succeed, since they matter only while the standby hears the writer. A repeated `link apply` [does so too](repeated-apply-confirms-an-unheard-mode.md).

## Test

`NamedCausesTest` and `cases/links/never_means_never.py`. `InterruptedCommandsTest` also kills either cluster, or cuts the line, after each stored step of 25 commands. It found nothing more.
