# Choosing the tests of a change

**Problem.** The whole suite takes over half an hour, and `--quick` runs no system test but the demo. Contributors guessed the names of the tests nearest to their change.

| Option | Verdict |
|---|---|
| The methods that each job ran, stored at a whole run | No. Of 144 commits to `agent` and `core`, 88 changed a method that every sandbox runs, and 16 more one that ordinary flips run. The lists would also go stale, and a fresh clone would have none |
| A table from packages to folders of tests | No. Someone would have to keep it, and `fence` or `start` would map to everything |
| What was committed together | Chosen. A fix lands with its test, so git already has the table. It needs the history, so a shallow clone gets only the changed tests and those that name a changed file |

A commit of n files gives each of them 1/n² for every changed file in it, and a tenth of that for a neighbour in the same folder. The weights were chosen once, and not tuned.

**How well it chooses.** We took the last 200 pairs before 118dde69 of a commit to the product and an existing system test that this commit also had to change, leaving out commits that changed over five.
The ranking got only the commit's product files and the history before it, but the tests' present text.

| Share of the system tests' CPU | The test was within it |
|---|---|
| 10% | 110 of 200 |
| 30%, about ten minutes on 32 fast cores | 160 of 200 |

This is a stand-in. A test that a commit changes is not always one that it would break. Reverting fixes and counting the failures would be the real measure, and was not done.

**The ten minutes** are an end in `Schedule`, not a budget of CPU, so a slow or busy machine runs fewer tests. A job starts only if one and a half times its stored seconds still fit.
None is cut short, so on cores of half the speed the last ones end later. The two longest simulations seldom fit, and are then named as left out.

The first run, on six cores, ran nothing but the lint for two minutes: the demo did not fit beside it, and nothing could pass the demo. A test may now pass one that the checks alone keep out.
