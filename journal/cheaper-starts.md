# Cheaper starts, and an idle pair

**Problem.** The suite took 39 minutes on fast cores and 76 to 79 on [slow ones](slow-cores.md), of a limit of 90. It is [bound by the CPU](suite-time.md).
An empty sandbox cost 40 CPU s, so starts were about 30% of it, and commands were 10 to 25% of a case.

## What each change gains

| Change | Measured, in CPU s | Before | After |
|---|---|---|---|
| Weaving once, and archives with Twinlog's classes and lambdas | Six cases side by side on an idle machine, three times in turn | 527, 487, 460 | 429, 390, 351 |
| The same | `sandbox up` with one broker a side, one run each at a load of 50 | 43.8 | 28.8 |
| The same | `bin/twinlog status`, two runs each | 1.36, 1.53 | 1.09, 1.23 |
| The copied first snapshot, the resident JVM and programs compiled once | The same six cases | 812, 667, 646 | 527, 487, 460 |

**The last row overstates the gain.** One of the six failed in every run, most likely `one_abort_is_enough`, since that build left out the Kafka 3.9 jars that it needs. Before the change the failure came only
after 150 s, with a sandbox idling meanwhile, and after it at once. An earlier trial gave the resident JVM 8% on four cases, one run each. In the first row it failed alike on both sides.
The second row's first figure includes recording the classes. The whole suite had not been timed when this was written.

## Where the woven classes live

| Option | Verdict |
|---|---|
| In the user's cache, under a hash of the build | No. Several checkouts that rebuild every few minutes would add 150 MB each time, and pruning would have to know which are in use |
| Made before the first test, after a training run | No. That cost 150 CPU s, and every test would wait for it |
| A stored list of classes | No. It would go stale |
| In a folder of one run, from what its first tests loaded | Chosen. It takes 37 CPU s in the background. Nothing is shared, so nothing is stale, and a lock keeps two runs of a checkout apart |

So a run of up to four system tests pays nothing and gains nothing, and users' sandboxes never see it. The first tests of every run still use `-javaagent`, as do `InstallIT`, the demo,
and nodes with other Kafka jars or added JVM options. `WeaveAhead` calls the real `premain` and offers it every class, so a new hook needs nothing here.
Whatever else a start comes to need belongs in `Agent.configure`. Each start compares the sandbox's jars with the prepared ones, since a case may swap them.

Two traps were found by reading. A rehearsal's clone is started on its broker's class path, where it would have found the hooks. And a drill hands its JVM's arguments to its clients,
so they would have written one list of classes at once.

The resident JVM takes a command 0.4 s after it was given, about when a new JVM would, so that no fault comes sooner than it did. `sandbox up`, and each question's first use, stay processes.

## What gained nothing

One run each, side by side on a busy machine.

| Tried | Measured, in CPU s | Before | After |
|---|---|---|---|
| Less inlining. The compiler is 28% of a prepared start | Four nodes, 25 s after their start | 37.4 | 37.3 |
| The serial collector | The same | 37.4 | 37.1 |
| Compiling five times later | The same | 37.4 | 41.1 |
| The parallel collector | 500 seeds of the protocol's simulation | 65.7 | 62.3 |

That simulation's profile is flat: no method has over 3%. It is not split, since its 547 s start first and end long before the cases do. Its real risk is `weakening-seeds.properties`:
a change of the protocol's messages makes those seeds stale, and each weakening is then searched for anew.

## An idle pair

A linked pair with one broker a side used 375 ms of CPU a second, against 100 to 120 for stock Kafka. Each broker had 135, each controller 37, the relay 21 and the witness 10.
We expected a few polls that do no work. There was one: `LocalTerms` matched each of Kafka's settings against six patterns, for each listener, every second. It was 5% of the brokers' samples,
and now remembers the answers. The gain was not measured by itself, and is too small to see beside other work.

The rest is about 100 calls a second, none of them dear:

| Calls a second | On the writer | On the standby |
|---|---|---|
| The recovery point: `ReadLog`, `ReadStretches` | 0.5 | 15 |
| Beats: `TakeBeat`, `ReportWritten`, `ReportCopied` | 5 | 6 |
| Polls of the peer: `ReadPermissions`, `DescribeForClients`, `ReadCatalog`, `TradeNews` | 10 | 14 |
| To the controller: `PassLeases`, `TellCrossed`, `TellOfWriter`, `AskSinceGrant`, `CommitLink` | 11 | 11 |
| To the witness | 6 | 6 |
| Others | 6 | 8 |

Each pause there is also the time of a reaction, so none was lengthened. **An idle pair is still over three times stock Kafka.** To change that, the three polls of the peer would have to be answered only
when something changes, and a pass of the point be started by a mirrored commit. Both change what nodes say to each other.

## What is left

- `costs.csv` is of the dearer starts, so the schedule leaves cores idle until `./run-tests --store-costs` follows a whole run.
- A secured sandbox's TLS classes are archived only if one was among the run's first tests.
- The drills and the two classes of running clients, a tenth of the suite, are as dear as before.
