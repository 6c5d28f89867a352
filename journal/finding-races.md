# Finding the suite's races

**Problem.** About one job of 390 failed in each whole run, a different one each time. A whole run takes 24 minutes of 32 cores, so repeating it finds little.

## What was tried

| Way | Result |
|---|---|
| Suspending nodes' threads at random (`system-tests/by-hand/jitter`), which costs next to no CPU | 29 system tests ran under it, and it found no race. It did not bring out `WritersDiskIT`'s, whose window is seconds |
| The same on nodes that have a debugger | All of `GroupRacesIT` failed, from a breakpoint that was never reached. We took that for the two resuming each other's threads, and it now leaves such nodes alone. Without it the class passed in the next whole run |
| The 40 cheapest of this release's new and changed tests, at a load of 140 to 200 | None failed |
| Noting each wait that used over 30% of its limit, in those 40 and 23 more | None did. The note was never seen to work |
| Reading a passing run's logs for work that nothing waits for, and then widening that window | [An accepted restore skips the shadows](bugs/accepted-restore-skips-shadows.md) |
| Keeping the disks of a case that failed once, and reading its batches and metadata log | [A marker in an uncut log](bugs/marker-in-an-uncut-log.md) |
| Reading new tests against the limits of rules that were built beside them | The two tests below |

Both failures that were traced were faults of the product. In each the first guess was wrong.

## Tests that were changed

A standby's backup [passes for new](metadata-that-may-be-old.md) for about 2 s. Two cases took about that long, and each needed the other outcome.

| Test | Change | Shown by |
|---|---|---|
| `flips/level_is_not_enough.py` | It looks for the missing record in the standby's files, since an old backup serves no reader | With 3 s added it failed before, and passes now |
| `permissions/restored_standby_grants.py` | It lets the backup grow 4 s old | Reading only |

A model that wrote neither found the first as strict, and the second fair. The limit itself has no expected failure.

## Shares of the CPU

Linux shares a busy CPU out by session. A case's nodes had one each, and a class's nodes one in all, so classes starved beside cases. Now every node has its own.
What that gains was not measured.

## Suspects that have not failed

- `PipeliningIT` wants no retry with logins of 4 s. The client logs in again at 85 to 95% of that, so a stall of 200 ms at the wrong moment might end its connection.
- `coordinators.commit` sends one commit, and its caller waits in vain if that is refused.
- `books.values` sleeps a second for a commit's markers, and `settle` two for the standby.
