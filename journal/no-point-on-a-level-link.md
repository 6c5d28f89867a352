# No recovery point on a level link

It is on for a link that has ended 100 transactions, once every node speaks protocol 7. `keep.recovery.point=true` turns it off. Tests set that number with `-Dtwinlog.order.after.transactions`.

## The problem

A level link's failover is lossless, and uses no recovery point. It kept one all the same, for the failover that might follow a degrading, and for the standby's readers.
At 2 x 48 the rounds held every commit's markers for [1 to 3 s](faster-transactions.md#what-grows-with-the-brokers), readers of the standby trailed by 2 to 8 s, and after a switchover the old writer needed [14 and 23 s](full-size-0.6-tables.md) for its first point. The next switchover waits for that.

## The rule

While every broker holds, nothing is appended before its causes have their receipts: a decision follows its records, a marker its decision, a completion its markers, and an offset its results.
So whatever such a standby holds is whole, once the decided commits are finished. It is *in order* (`LinkState#inOrder`).

1. **The writer vouches.** Each answer of a stream says, after its records were read, that this broker still holds (`Vouchers`). A level standby first has each broker refuse records without that, and then makes sure that the writer has held throughout (`Levelling#enter`). It stays `LEVEL` meanwhile.
2. **In order, every mark is infinite** (`Bases#EVERYTHING`). The finder and the rounds stop. Readers and compaction follow the log.
3. **The writer stops before it passes.** It stores `DEGRADED` with `ordered` still set, and keeps no degraded lease until every live broker has seen that (`LinkState#stopping`).
4. **The standby stands still before it goes on.** Once every live broker has seen that the order has ended, each leader gives its log's end, and the driver stores those *bases* with the commits that the transaction shadows show decided. A copy goes on when it has its own base (`Basing`, `BaseCalls`).
5. **A lossy failover takes the bases for marks,** joined with any point. It first takes those that are missing, as behind a cut line. It commits each open part of a decided commit that begins below its base (`OwedParts`), lets that commit's offsets count (`ShadowReader#finishOwed`), and confirms it to its producer (`OwedCommits`).
6. **A whole point replaces the bases.** It is begun only after the last base is stored, so it lies above them all. It must keep the owed commits too.
7. **A copy that may have shrunk before it had its base stays closed** (`Bases#shortNote`). If a transaction shadow has, so does each partition with a transaction open at its base, and the pipelines among the groups are held. `check` gives the way on, which is `unclean.leader.election.enable` as for any short log.

Plain offsets, share groups' state and log starts still wait for the beats, as before. Only their test of "kept" changes, and a commit counts once its decision has crossed. So share groups needed no code.

## Each way out of the order

Every one goes through `Draft#because`, so none can be forgotten.

| Exit | The writer | The standby |
|---|---|---|
| Degrading, `link pause`, `link disarm`, `continue-alone`, `--mode async`, a change that disarms | Stops first | Bases, then a point |
| The writer begins a new period of holding, as when added topics join | Vouches for the new term only | Bases; then it levels, and enters again |
| A copy drops records, or may have shrunk | Goes on holding | Bases before the truncation; a note for a copy that may be short |
| `link alter` adds topics | Goes on holding | Stays `LEVEL`. Its copies stand still for the bases, and a point takes the new topics in |
| `link alter` drops topics; `link delete` | Stops first | The cuts wait for the bases and for every decision |
| `keep.recovery.point` on the standby's driver | Goes on vouching until it degrades | Stays `LEVEL`. Bases, then a point |
| A switchover | Is in order from its handover, if it vouched. Its rejoin waits for the shadows and the safe offsets, and for no point | Uses the final point, as before |
| A lossless failover | | Needs nothing |
| A lossy failover | | Takes the missing bases first. A partition without one stays closed until it has |
| An accepted restore | | The bases go with the point |
| A rehearsal | Holds markers for one round | Stays in order, and takes one point (`OnePoint`). It is refused between the order's end and the next whole point |

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| Which links? | Those with transactions. The others never hold a marker, and keep their point, so a loss of power closes no more of their partitions than before | All, as first built. Opening a short copy of a link without transactions is not safe either: an offset may outlive its results, and only the point's marks show that |
| From when? | The 100th transaction, as the writer's coordinators count them since they started. The number is a guess: a busy link passes it in a second | The first. A link that is only tried out would pay the price, and each test with one transaction would change its rules at a random moment |
| How does it enter? | From `LEVEL`, in two steps. That also takes in a link that was level throughout its upgrade | By levelling, as first built. A link would have had to degrade for its first transaction |
| How do tainted records stay out? | The answer carries the writer's word | The plan: the writer stops shipping to copies without a base. It would have to know which have one, and requests are held and pipelined |
| A stage `STOPPING`? | A flag beside `DEGRADED` | Each repeat of `late` would have stored the stage again, and restarted the job. The flag also covers `--mode async`, which `endsProtection` does not |
| Who stores a base? | The driver, with a new version of the link each time | Each leader, in a note of its own. Notes have no compare-and-set, and a second base for a copy that has gone on would cover tainted records |
| A follower that gets records before it hears of the base | It notes its own end when it sees that the order has ended. A copy with a replica on a fenced broker also gets a new leader epoch | A new epoch for every copy: 12,000 elections at each degrading |
| A fenced coordinator that lives on | The stop waits while a transaction log has no leader, until the standby has left the order | A lease on vouching, from the own controller. A writer without its controllers would then stall, and a stop after any fencing would wait the lease out |
| Void the old point? | No. The join of two whole cuts is whole | Removing pieces races with those on their way |
| Offsets and starts follow the log too | No | It would gain them a beat, and put share groups and the loss of power through the new rule |

## The simulations

`ProtocolSimulationTest` runs the real transitions and jobs, and half of the synchronous seeds are ordered. `OrderSimulationTest` runs transactions of both versions over four logs, with the real `Bases`; its leaders, cuts and coordinators are models. 10,000 of its seeds passed.

2,500 further seeds of the protocol, all synchronous and ordered, broke no promise. Once, seed 1757 told a writer to continue alone beside a dead standby, and then dropped a topic. `LEAVES_ONLY_IF_CLOSED_OR_DISARMED` took that for a fault, although the operator had vouched.
By reading, the order has no part in it. `Promises` excuses just that case. [A second reader](breaking-the-order.md#two-changed-checks) has agreed.

The first five rules are told as stories (`OrderTest`), each with and without its rule, since every change of a message made their seeds stale.

| Weakened | Seed | Breaks |
|---|---|---|
| `PASSES_WHILE_STOPPING`; `ANY_VIEW_STOPS`; `STOPS_BESIDE_A_FENCED_COORDINATOR` | | A broker vouches after another has passed |
| `ANY_VIEW_BEGINS_THE_ORDER` | | A leader of an ordered standby asks for no voucher |
| `ANY_VIEW_STANDS_STILL` | | A base is stored while a leader takes the order to last |
| `PASSES_BEFORE_ALL_HAVE_STOPPED`; `TAKES_WITHOUT_A_VOUCHER` | 0; 0 | A commit that nobody decided |
| `GOES_ON_BEFORE_ALL_STAND_STILL`; `GOES_ON_BESIDE_A_FENCED_LEADER` | 9; 156 | A torn commit |
| `BASE_IS_THE_HIGH_WATERMARK`; `OWED_COMMITS_ARE_ABORTED` | 0; 0 | A torn commit |
| `OWED_WHATEVER_THE_EPOCH`; `OWED_WHEREVER_IT_BEGINS` | 10; 24 | The producer's next transaction is committed |
| `FOLLOWER_SHOWS_ALL_UNTIL_IT_HAS_THE_BASE`; `FENCED_FOLLOWER_KEEPS_FETCHING` | 1; 20 | A reader saw what is cut |
| `SHORT_COPY_OPENS`; `SHORT_SHADOW_ABORTS` | 7; 262 | A torn commit |
| `SHORT_SHADOW_COMMITS` | 1886 | A commit that nobody decided |
| `ENTERS_BESIDE_A_LOST_MARKER`; `ADDED_COPY_GOES_ON_AT_ONCE` | 7; 0 | A torn commit |
| `MARKER_BESIDE_ITS_DECISION` | 3 | A torn commit. [A commit in two round trips](a-commit-in-two-round-trips.md) needs more rules |

**My first form had `SHORT_SHADOW_COMMITS`.** I took a shadow that had lost its end to know less, but nothing wrong. Its last decision can be an old one, and under version 1 the producer's next transaction has the same epoch.

Reading found three more before they ran. An infinite mark made each offsets shadow seem short of the point, so that a lossless failover would have sent all members back. A mark of 0 for "joined" would have had `Cutter` empty every partition that was idle since a switchover.
And a coordinator, which reads its shadow from another broker, must not take "no base yet" for "all is covered".

## The holes that the first form had

| Hole | Closed by |
|---|---|
| A commit whose marker the writer has lost, and the standby never had, is complete and so not owed | A writer that vouches names no end for a log that awaits such a marker, so the standby does not enter (`LedExtents#written`) |
| A fenced broker of the writer lives on and vouches. Only a coordinator's decision can do harm: live coordinators send it no marker, and plain offsets wait for whole beats | `Vouching#nobodyVouches`. If another broker has taken the log over, the fenced one can replicate nothing |
| A fenced leader of the standby takes, in order, the effects of what other copies have gone on with | Some copies go on without the others only once the writer has stopped (`Basing#someMayGoOn`) |
| A fenced follower of the standby shows its readers what lies beyond a base | `UnheardFollowers` |
| A standby is restored from disks of different ages | `SuspectReplicas` already doubts copied files, a volume that was running, and an old image of a clean stop. It sees the last only with eligible leader replicas, so the order needs those |
| An added topic joins while another copy has no base, and is taken to be in order | It stands still until all have one. A topic that leaves and returns keeps its old base, as it keeps its old mark in a point; by reading that is no worse |
| A dry run lists owed commits as aborted, and short copies as opening | `DryRuns#leaveOutOwed`, `Cutter#wouldDoubtBases` |
| **Found on processes:** [offsets that a transaction carried over a switchover](bugs/owed-offsets-in-a-stale-shadow.md) | Their pipelines are held |
| **Found by [a second reader](breaking-the-order.md):** [the point that replaced the bases lacked an owed commit](bugs/a-point-without-an-owed-commit.md) | The bases stay until a beat shows that it has them |
| Found by reading: a loss of power leaves a note for each of 12,000 copies, and the commit that ended the bases removed them all. The controller takes 8,000 records | Each note names its order, and is removed later. This has not run at that size |

## On processes

| Run | Result |
|---|---|
| `producers/ordered_standby.py`, and with each `EXIT` | Commits of both versions that were stuck between their markers came out whole, with their offsets and their confirmation. With the transaction shadow or its coordinator offline, only the partition with the owed part stayed closed, and it opened by itself |
| The same without `OwedParts`, `finishOwed`, `OwedCommits` and `leaveOutOwed` | Each failed as it should: a torn commit, lost offsets, commits called abortable, a wrong dry run |
| `by-hand/exits_from_the_order.py`: a loss of power, and an old image of a volume | The partitions stayed closed, as the dry run said, and opened at the operator's word. The pipeline was held |
| The same: a rehearsal, a dropped and an added topic, `link delete`; an absent follower and coordinator, and the setting by rolling restarts; an asynchronous link beside it | Whole commits, with their offsets |
| The same: a lossy failover before the rejoin after a switchover | **Lost a commit's offsets,** as above. It passes now |
| A drill on 2 x 3 with a fault in each command: a switchover, two failovers of which one was lossy, and their rejoins | Every promise held over 5,356 transactions. The first form had passed three of `failover-degraded`, where the stop took 0.07 and 0.18 s, and the bases 0.11 and 0.13 |
| 17 cases with transactions, share groups or lossy failovers, in order from the start | 15 passed, and one showed its known issue. `check` failed the last for a link without topics, which has nothing to do with the order |

`flips/failover_after_a_switchover.py` and `flips/level_without_a_point.py` held things back by stalling the point, and were inconclusive in order. The first now hides the beats too, and the second allows for a start that is taken.

In the first form, `logs/standby_keeps_what_nobody_gave_up.py` found a livelock. A copy that stood still for its base counted as one that no longer drops anything, so the standby became level again before it could truncate, twice a second.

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

- Degrading waits for one more round on the writer, and for its driver. A writer's broker that has died unnoticed delays it until Kafka fences that one. A transaction log without a leader delays it until the standby has heard.
- From the order's end until the standby has caught up with a whole point, a lossy failover keeps no later commit, and a rehearsal is refused. A stuck commit or a partition without a leader prolongs that for all topics; a point that had been kept would move on for the others.
- A standby that loses power, and then its writer, opens none of the affected partitions by itself, also those without transactions in a link that has some.
- If the standby leaves the order by itself while one of its partitions has no leader, all copies stand still until the link degrades. Under `--degrade-after never` that lasts until the leader is back.

## Untried

- An unclean election of a transaction log while its fenced leader lives on. That one can still vouch.
- On processes: a fenced broker that really lives on, where the cases stop theirs; a lost marker that is still awaited as the standby enters; a pair with a node of 0.5.1; `link move`.

## Not built

**A rejoin after a failover still ends with a point,** and levels after that. It would gain little: at 2 x 48 that point was waiting for the backlog, which levelling needs too. See [the rejoin's time](time-of-a-rejoin.md).
