# The suite's time

**Problem.** `.ci/run` took 41 to 44 minutes on 32 cores that were about half idle. It ran three stages in turn: the linted build with the unit tests, the
classes six at a time, and the cases twelve at a time. Simply running more at once was no answer, since the suite [fails on a starved machine](bugs/untraced-stalls.md).
So the work was made cheaper first, and then admitted by what it costs.

## What each change gains

On an otherwise idle machine of 32 cores, medians of three runs, with their ranges. The CPU is that of all processes.

| Change | Measured | Before | After |
|---|---|---|---|
| Class archives, with the start's own few polls in its JVM | `sandbox up`, 3 brokers a side, CPU s | 84.7 (81.5 to 91.1) | 67.9 (66.2 to 68.5) |
| | The same with 1 broker | 41.9 (40.4 to 42.6) | 34.2 (33.2 to 35.2) |
| Class archives | A `status` that a test runs, CPU ms | 1,690 (1,673 to 1,740) | 1,146 (1,145 to 1,164) |
| A poll in the caller's JVM | Each of 30 in a row, the first included, CPU ms | 1,146 | 447 (425 to 453) |
| A poll builds only its own command | The same, on another machine | 405 (365 to 418) | 170 (158 to 177) |
| Archiving in the background | The first `sandbox up` of a machine, seconds, one run each | 30.1 | 11.8 |
| A larger code cache for Maven | The linted build, seconds, one run each at a load of 15 | 171 | 165 |

Maven's larger first heap and `bin/twinlog`'s archive for `sandbox` commands were not measured by themselves.

## Archives

An archive fits one JVM and one class path, and each sandbox has its own copy of the release.

| Option | Verdict |
|---|---|
| One archive for each build, with Twinlog's classes | 180 MB and about 20 s for every build, and the cache would need pruning. Not built. The agent's own classes might save another second a node |
| Hard links to the build's jars | Fails across file systems, and a rebuild could change jars under running nodes. Not built |
| Only other projects' jars, copied to the user's cache, with ours after them on the class path | Chosen. It lasts until a dependency or the JVM changes. The first sandbox records which classes to take |

Two mistakes reached main. The sandbox's whole `lib` followed the cached jars, so SLF4J found its binding twice and said so in every command; `CommandsIT`
noticed. And the first sandbox waited for the archives, which nearly tripled a new user's first start.

## Polls

Running every `status` in the test's JVM would test the command less, and would take half a second of slack out of about 90 places at once. So only a poll runs there:
the same `status`, `check` or `history` within 2 s of its last answer. It first pauses for 400 ms, so it comes about as often as before.

We expected the cases to poll as much, and planned a helper JVM for them. Seven cases ran `status` and `check` 15 times in all, which would not pay for one.

## One queue

| Option | Verdict |
|---|---|
| More forks in Failsafe | It knows nothing of cost: the drill takes 5 cores and 10 GB, and `LostRegionIT` 1 core and 1.3 GB. Nor can it share its forks with cases |
| The unit tests in a second Maven | One module at a time, and a failure in `core` hides the rest |
| A small runner, with a JVM for each class | Chosen. The JVMs cost about a second each |

The lint builds a copy of the tree, since a linted build would replace the jars under running tests.

`Schedule` gives out 85% of the cores by each job's stored mean, and 75% of the memory by its peak. While the CPU is over 85% busy it gives out only 30%. It keeps
sandboxes' starts apart, and never lets a short job pass a long one, which could then wait for ever. With plain longest-first the lint and the unit tests would come last,
so they have a quarter to themselves. No class was split: the longest takes under half of the run.

Linux shares a busy CPU out by session before it looks at priorities. Each node of a case has a session of its own, so `nice` could not make the simulations yield to them,
and all classes in the runner's session would together get one node's share. So each system test has its own session, and the lint and the unit tests share one. This was reasoned, not measured.

`RunTest` plants a class that fails, fails to set up or tear down, crashes, exits with 0, hangs, is empty or is missing, and each end of a case. In a fresh clone, `.ci/run` with a planted
null, unit failure, class failure, crash and case failure named all five and exited with 1.

## The first whole run

On 3c759ee4, with 80% of the cores given out and guessed costs for most jobs, 387 jobs took 24 minutes 51 s after the build. A few other tests ran beside it. 1,950 tests passed and 4 failed, in three jobs.

| Jobs that passed | Number | Seconds | CPU s |
|---|---|---|---|
| The lint and the unit tests | 167 | 898 | 1,543 |
| Classes | 65 | 5,798 | 15,735 |
| Cases | 152 | 8,381 | 15,355 |

The suite is now bound by the CPU: with the failed jobs that is 18 minutes of all 32 cores. The CPU was 86 to 93% busy for the first seven minutes, when costs were too low
(`RunningClientsIT` takes 8 cores, and had 4), and 61 to 83% among the cases. So the measured costs were stored, and the share went to 85%. Further gains must come from less work.
About a quarter of it is starting sandboxes, by their number and the figures above; new cases can use `--combined`.

`--quick` took 8 minutes 24 s with its build, from a fresh clone at a load of 160 to 230. It was not timed on an idle or a small machine.

## Past 40 minutes again

With the tests of 0.5.1's fixes the suite took 73,000 CPU s, and 45 minutes. Each trial below is one run, beside other work. A job's CPU seconds rise by up to half when the machine is full.

| Tried | Measured | Before | After | Verdict |
|---|---|---|---|---|
| Huge pages for every JVM | One case, side by side | 102 | 105 | No |
| Nodes that compile later | The same | 111 | 120 | No |
| That, with the parallel collector | The same | 111 | 118 | No |
| No optimizing compiler in secured nodes | `permissions/wide_acls.py` | 296 | 147 | Chosen. A secured drill keeps it |
| None in the logs' simulation, which loads Kafka for each test | 100 seeds | 69 | 37 | Chosen |
| None in tests' own JVMs, their clients or commands | `DrillIT` | 3,115 | 2,876 | Chosen, though the nodes' handling of requests is most of it |

Among the cases the CPU was only 70 to 80% busy, so the schedule now gives out 95% of the cores. It still starts nothing much while the CPU is over 85% busy.

A class whose tests share a sandbox lost its nodes' logs when one failed, since JUnit judged that folder by the set-up alone. That is why some failures were never traced. The runner now copies them.

## Faults

237 of 301 methods share a sandbox with others. `UndoFaults` heals, wakes and restarts after a failed one, for every class. `UndoFaultsIT` fails with the extension off. It does not
undo a flip, a wiped or full disk, or a changed setting, so tests that build on each other can still fail together. Stopping a class at its first failure would hide independent ones;
the classes that want that have `InOrder`.

`Sandbox.link` repeated `link create` once if the refusal had certain words. It now repeats it once whatever they are, and a lasting cause refuses again.

## What is left

See also [cheaper starts](cheaper-starts.md) and [the tests of a change](changed-tests.md), which came later.

- Costs go stale as tests are added. After a whole run on a quiet machine, use `./run-tests --store-costs`. Under load the seconds are too long, so the cores come out too few.
- Less CPU: the agent's own classes in an archive; the cases' Java programs compiled once, since each start compiles one; fewer threads for the drill and `RunningClientsIT`, which take 7 to 8 cores each.
- `ProtocolSimulationTest` took 547 s on the four cores that a unit test sees. Split it before it sets the end.
- A whole run on two cores was not tried. There the limits of 10 and 25 minutes for a job are as before, and a unit test has 45.
