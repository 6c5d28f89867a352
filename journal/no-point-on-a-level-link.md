# No recovery point on a level link

It is off. `-Dtwinlog.ordered=true` on the brokers turns it on (`Broker#ORDERS_LEVEL_LINKS`). The writer's driver decides for each period of holding, once every node speaks protocol 7.

## The problem

A level link's failover is lossless, and uses no recovery point. It kept one all the same, for the failover that might follow a degrading, and for the standby's readers.
At 2 x 48 the rounds held every commit's markers for [1 to 3 s](faster-transactions.md#what-grows-with-the-brokers), readers of the standby trailed by 2 to 8 s, and after a switchover the old writer needed [14 and 23 s](full-size-0.6-tables.md) for its first point. The next switchover waits for that.

## The rule

While every broker holds, nothing is appended before its causes have their receipts: a decision follows its records, a marker its decision, a completion its markers, and an offset its results.
So whatever such a standby holds is whole, once the decided commits are finished. It is *in order* (`LinkState#inOrder`).

1. **The writer vouches.** Each answer of a stream says, after its records were read, that this broker still holds (`Vouchers`). From `LEVELLING` on, the standby takes no records without that.
2. **In order, every mark is infinite** (`Bases#EVERYTHING`). The finder and the rounds stop. Readers and compaction follow the log.
3. **The writer stops before it passes.** It stores `DEGRADED` with `ordered` still set, and keeps no degraded lease until every live broker has seen that (`LinkState#stopping`).
4. **The standby stands still before it goes on.** Once every live broker has seen that the order has ended, each leader gives its log's end, and the driver stores those *bases* with the commits that the transaction shadows show decided. A copy goes on when it has its own base (`Basing`, `BaseCalls`).
5. **A lossy failover takes the bases for marks,** joined with any point. It first takes those that are missing, as behind a cut line. It commits each open part of a decided commit that begins below its base (`OwedParts`), lets that commit's offsets count (`ShadowReader#finishOwed`), and confirms it to its producer (`OwedCommits`).
6. **A whole point replaces the bases.** It is begun only after the last base is stored, so it lies above them all.
7. **A copy that may have shrunk before it had its base stays closed** (`Bases#shortNote`). If a transaction shadow has, so does each partition with a transaction open at its base, and the pipelines among the groups are held. `check` gives the way on, which is `unclean.leader.election.enable` as for any short log.

Plain offsets, share groups' state and log starts still wait for the beats, as before. Only their test of "kept" changes, and a commit counts once its decision has crossed. So share groups needed no code.

## Each way out of the order

Every one goes through `Draft#because`, so none can be forgotten.

| Exit | The writer | The standby |
|---|---|---|
| Degrading, `link pause`, `link disarm`, `continue-alone`, `--mode async`, a change that disarms | Stops first | Bases, then a point |
| The writer begins a new period of holding, as when added topics join | Vouches for the new term only | Bases; then it levels, and is in order again |
| A copy drops records, or may have shrunk | Goes on holding | Bases before the truncation; a note for a copy that may be short |
| `link alter` adds topics | Goes on holding | Stays `LEVEL`. Its copies stand still for the bases, and a point takes the new topics in |
| `link alter` drops topics; `link delete` | Stops first | The cuts wait for the bases and for every decision |
| A switchover | Is in order from its handover. Its rejoin waits for the shadows and the safe offsets, and for no point | Uses the final point, as before |
| A lossless failover | | Needs nothing |
| A lossy failover | | Takes the missing bases first. A partition without one stays closed until it has |
| An accepted restore | | The bases go with the point |
| A rehearsal | Holds markers for one round | Stays in order, and takes one point (`OnePoint`). It is refused between the order's end and the next whole point |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| How do tainted records stay out? | The answer carries the writer's word | The plan: the writer stops shipping to copies without a base. It would have to know which have one, and requests are held and pipelined |
| A stage `STOPPING`? | A flag beside `DEGRADED` | Each repeat of `late` would have stored the stage again, and restarted the job. The flag also covers `--mode async`, which `endsProtection` does not |
| Who stores a base? | The driver, with a new version of the link each time | Each leader, in a note of its own. Notes have no compare-and-set, and a second base for a copy that has gone on would cover tainted records |
| A follower that gets records before it hears of the base | It notes its own end when it confirms the standstill | A new leader epoch for every copy. That also covers a fenced follower, but costs 12,000 elections at each degrading |
| Void the old point? | No. The join of two whole cuts is whole | Removing pieces races with those on their way |
| Offsets and starts follow the log too | No | It would gain them a beat, and put share groups and the loss of power through the new rule |

## The simulations

`ProtocolSimulationTest` runs the real transitions and jobs, and half of the synchronous seeds are ordered. `OrderSimulationTest` runs transactions of both versions over four logs, with the real `Bases`; its leaders, cuts and coordinators are models. 10,000 of its seeds passed.

The protocol's 3,000 seeds ran once, with one failure. In seed 1757 a writer was told to continue alone beside a dead standby, and then dropped a topic. `LEAVES_ONLY_IF_CLOSED_OR_DISARMED` took that for a fault, although the operator had vouched.
By reading, the order has no part in it, so any change of the seeds can meet it. `Promises` excuses just that case, and the seed then passes. **A second reader should check that change.**

| Weakened | Seed | Breaks |
|---|---|---|
| `PASSES_WHILE_STOPPING`; `ANY_VIEW_STOPS` | 19844; 8281 | A broker vouches after another has passed |
| `ANY_VIEW_BEGINS_THE_ORDER` | 7819 | A leader of an ordered standby asks for no voucher |
| `ANY_VIEW_STANDS_STILL` | 16105 | A base is stored while a leader takes the order to last |
| `PASSES_BEFORE_ALL_HAVE_STOPPED`; `GOES_ON_BEFORE_ALL_STAND_STILL` | 0; 11 | A torn commit |
| `TAKES_WITHOUT_A_VOUCHER` | 0 | A commit that nobody decided |
| `BASE_IS_THE_HIGH_WATERMARK`; `OWED_COMMITS_ARE_ABORTED` | 0; 4 | A torn commit |
| `OWED_WHATEVER_THE_EPOCH`; `OWED_WHEREVER_IT_BEGINS` | 4; 7 | The producer's next transaction is committed |
| `FOLLOWER_SHOWS_ALL_UNTIL_IT_HAS_THE_BASE` | 2 | A reader saw what is cut |
| `SHORT_COPY_OPENS`; `SHORT_SHADOW_ABORTS` | 0; 22 | A torn commit |
| `SHORT_SHADOW_COMMITS` | 274 | A commit that nobody decided |
| `MARKER_BESIDE_ITS_DECISION` | 6 | A torn commit. **So a commit in two round trips cannot simply be added** |

**My first form had `SHORT_SHADOW_COMMITS`.** I took a shadow that had lost its end to know less, but nothing wrong. Its last decision can be an old one, and under version 1 the producer's next transaction has the same epoch.

Reading found three more before they ran. An infinite mark made each offsets shadow seem short of the point, so that a lossless failover would have sent all members back. A mark of 0 for "joined" would have had `Cutter` empty every partition that was idle since a switchover.
And a coordinator, which reads its shadow from another broker, must not take "no base yet" for "all is covered".

## On processes

| Run, with the switch on | Result |
|---|---|
| `producers/ordered_standby.py`, and with `EXIT=line` | Commits of both versions that were stuck between their markers came out whole, with their offsets and their confirmation |
| A drill on 2 x 3: three of the new `failover-degraded`, each with its rejoin, and a switchover. 40 transactional producers, deletions and compaction | Every promise held over 9,049 transactions. Bases with 11 and with 24 decided commits were stored. The stop took 0.07 and 0.18 s, and the bases 0.11 and 0.13, on a crowded machine |
| 18 existing cases | 15 passed |
| Of those, `logs/standby_keeps_what_nobody_gave_up.py` | **A livelock.** A copy that stood still for its base counted as one that no longer drops anything. So the standby became level and ordered again before it could truncate, twice a second. The mend in `IntactCopies#forgetAligned` has not run |
| `flips/failover_after_a_switchover.py`, `flips/level_without_a_point.py` | Inconclusive. They hold a rejoin, or a log's start, back by stalling the point. Hide `TakeBeat` instead of `TakePoint` |

## What it gains

`bench/level-link`, on 32 idle cores that it kept three quarters busy: 2 x 3 brokers 60 ms apart, 600 partitions, 200 transactional producers and two switchovers. Three runs each, in turn, of one build.

| | Off | On |
|---|---|---|
| Looks at `status` within 10 s of a hold | 14 of 36; 11 of 41; 10 of 42 | None of 122 |
| The longest hold seen, ms | 785; 741; 613 | 0 |
| The standby's readers trail the writer's by, p99, ms | 548; 395; 374 | 0; 0; 0 |
| A commit, p99, ms | 1,172; 952; 912 | 813; 1,019; 861 |
| Transactions in the run | 16,744; 17,294; 17,643 | 19,372; 16,280; 19,567 |
| From a switchover's opening until the old writer follows, s | 1.23; 1.15; 1.45 | 1.04; 1.26; 1.00 |
| `switchover_s` | 4.23; 3.77; 3.77 | 3.42; 3.80; 3.03 |

The holds and the readers' delay are gone. **The other rows overlap,** though their medians gain a tenth. The first run of "off" and the second of "on" waited for their host. A small pair holds markers mostly just after a flip, so the figures that matter need separate machines.
Nobody has run that. Since [a large link raises its epochs late](prepared-switchover.md), its rejoin now waits up to 5 s and its slices in any case.

## The price

- Degrading waits for one more round on the writer, and for its driver. A writer's broker that has died unnoticed delays it until Kafka fences that one.
- From the order's end until the standby has caught up with a whole point, a lossy failover keeps no later commit. A stuck commit or a partition without a leader prolongs that for all topics; a point that had been kept would move on for the others.
- A standby that loses power, and then its writer, opens none of the affected partitions by itself. That goes for links without transactions too.

## Before it is merged

All of the runs above came before the late raise of epochs and the shared listener were merged beneath it. Since then it has been compiled, and only `ArchitectureTest`, `TransitionsTest`, `GroupLedgerTest` and `OrderSimulationTest` have run.

1. Run `ProtocolSimulationTest`. Other seeds are ordered than in its one run, and the four stored for the weakenings may be stale.
2. Run the lint, and the whole suite with the switch off. **No system test has run that way.** The default path passes new code in `Copy#mayChange`, `Feed#receive`, `ReplicaCoverage` and `ShadowReader`.
3. Run `producers/ordered_standby.py` three times, and see it fail without `OwedParts`, `finishOwed` and `OwedCommits`, each in turn. It has passed once in each form, at about 160 CPU s.
4. Run `by-hand/exits_from_the_order.py`, which never has.

It came with the drill's step `failover-degraded`, and better advice for [a standby that awaits a deleted link](bugs/standby-awaits-a-deleted-link.md).

## Before it is turned on

Known holes, by reading, worst first:

1. **A commit whose marker the writer has lost and not yet written again,** and which the standby never had. Its coordinator shows it complete, so it is not owed, and a cut by the bases aborts that part. A point waits for such a marker (`LostMarkers#awaitsMarker`), and levelling does not. Have `ReachEnds` wait too, where the link is ordered.
2. **Fenced brokers that live on.** Each barrier waits only until the live ones know who is fenced. Two fenced brokers of the writer that are a partition's whole ISR can still vouch for a write whose cause passed elsewhere. A fenced follower of the standby can show its readers what lies beyond a base. A lease would end the first, and a new leader epoch the second.
3. **A standby that is restored** from disks of different ages gives their ends as bases, unless its logs count as having lost power.
4. **Added topics that join while some other copy still has no base** are then taken to be in order. And a topic that leaves and returns before a whole point keeps its old base.
5. A dry run of a lossy failover lists the owed commits as aborted while the standby is still in order.

Written, and never run on processes:

- A loss of power on the standby, then the writer's death: the closed partitions, `check`'s way on, and the held pipelines.
- A lossy failover with a transaction shadow or a coordinator offline, and the bases that follow the opening.
- A lossy failover before the rejoin after a switchover has ended, with some shadows stale.
- `link delete` and dropped topics under transactions; added topics under load; a rehearsal.
- Two links, of which one is asynchronous. Its rounds still hold every marker that has offsets.
- Share groups through a lossy failover. Two cases with lossless ones passed.
- A new driver, or a dead broker, at each step of the stop and of the bases. The `chaos` drills with `mode = sync`.
- A mixed pair, and turning the switch on and off by a rolling restart. It takes effect at the next return or switchover.

Then run every case with `TWINLOG_SANDBOX_JVM_OPTION=-Dtwinlog.ordered=true`. `status` has no `recovery_point_age_ms` in order, so look at the alerts and the console, and rewrite the manual's pages on reading the standby.

## Not built

**A rejoin after a failover still ends with a point,** and levels after that. It would gain little: at 2 x 48 that point was waiting for the backlog, which levelling needs too. See [the rejoin's time](time-of-a-rejoin.md).
