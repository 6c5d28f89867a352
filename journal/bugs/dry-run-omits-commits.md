# A failover's dry run left out the commits that its cut undoes

State: fixed
Found by: a model comparing dry runs with failovers

## How it showed

`failover --dry-run` listed no aborted transaction where the failover, with the same cuts, aborted three.

## Cause

`Cutter.foresee` took the transactions that were open or aborted beyond the cut. One whose commit marker lies beyond the cut is neither, until the cut drops that marker.

## Fix

It also asks `UndoneCommits`, as a rejoin's dry run does.

## Test

`cases/flips/dry_run_names_undone_commits.py`.

## Cost

A dry run reads the headers beyond each cut, and from the last producer snapshot on where it finds a commit there.
