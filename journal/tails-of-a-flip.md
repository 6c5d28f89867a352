# Five cures for a flip's last clients

## The problem

On separate machines a flip opened after 1 to 10 s, and its last client came 10 to 30 s later. A traced run of 2 x 12 on slow machines, at commit 261a66a9, showed these waits. [The earlier trace](last-clients-of-a-flip.md) has the method.

| Wait | Seen |
|---|---|
| The coordinators' logs share a fetch with the data, and so its backlog | One append took up to 3.9 s to replicate. A switchover's flush waited 3.5 s for one. A transaction pays it five to eight times |
| A group coordinator's settlement makes up to five replicated writes in turn | By reading. Settling took 2 to 3 s in [the run before](dozen-on-slow-machines.md) |
| A producer hears of the new leaders while the old writer keeps its earlier batches | About 320 answers of "out of order" in each switchover, given one after another. They made the last partition, at 30 s |
| A leader refuses a write whose producer's last transaction is ending | 202 refusals after the failover, each followed by a sleep of up to 1 s |
| A degraded link syncs each step by Kafka's `flush` | By reading: six syncs in a row, four of them under an index's lock, which appends need. The brokers waited for their disks only 1% of the time, so this may be the least |

## Built

| Change | How |
|---|---|
| `log.CoordinatorFetchers` | One more replica fetcher from each leader, for the coordinators' logs and Twinlog's own topics. Its ID is -1, since Kafka would stop a higher one when `num.replica.fetchers` changes, and then give it partitions again |
| `groups.coordinator.Pipeline` | A settlement that loses nothing waits for the followers once. No write follows a failed one, or a new load, so a log with the mark has all before it. If Kafka rejects a group, it starts again step by step |
| `follow.Following#wouldBeOvertaken` | For 5 s from the handover, the old writer refuses a Java producer's idempotent writes at once. That uses up to eight of its retries. A transaction's writes still wait, since their later refusals would back off for longer |
| `fence.AddingRetries` | The leader repeats its question for 2 s, ever more slowly, and sends the client on at a fence. Under version 1 the wait never ends in an append, which could enter the next transaction. Two hooks went |
| `log.QuickSync` | It syncs the records, and an index only if that has grown, side by side and without a lock. The coordinators' logs have calls of their own. All below the recovery point is on the disk, as before |

## Measured

**No change has a time of its own.** Three drills of each build were to run in turn on an idle machine, and five of the six ran into their limit of 200 s, with no output. Both builds had a fault that hung transactional producers at a failover, which is the likely cause.
The one that ended had the changes: 2 x 3, 600 partitions, 60 MB/s and 48 transactional producers. It kept every promise. A first switchover's last write came after 1.6 s and its last transaction after 3.8; a late failover's after 1.0 and 2.2.

Two runs of 2 x 12 at 280 MB/s, two switchovers each. **The later one had quicker machines, no flight recorder on two brokers, and other changes,** such as [no recovery point](no-point-on-a-level-link.md). So only the first two rows speak for a change.

| | Before | After |
|---|---|---|
| Appends that took over 0.5 s to replicate, in the 15 s after a flip: coordinators' / others' | 121 / 4,465; 93 / 3,473 | **0** / 504; 0 / 0 |
| Answers of "out of order" | About 640, of the probes alone | **4** in the whole run, whose promotions were also shorter |
| The flush, ms | 101; 3,576 | 233; 112 |
| Cut and settle, ms | 2,287; 257 | 196; 96 |
| The last transactional producer, s | 24.9; 13.8 | 5.9; 4.3 |
| Taken by the hosts then, % | 11; 18 | 9; 2 |

## Wrong guesses

- **The late raise stalls the last clients.** The slow receipts came before and after it too, nearly all on one pair of brokers, which ran the flight recorder.
- **A producer stood for a minute.** The drill says so of any that begins no committed transaction between two flips, and [those](dozen-on-slow-machines-tables.md) were 50 s apart. The last one had needed 32 s to cross, and one transaction in ten aborts. That fits, but the run's records are gone.

## Not built

| Idea | Why not |
|---|---|
| Smaller fetches, so that markers pass a backlog sooner | Slow pairs fetched 5 to 11 MB about once a second, but a starved broker needed 0.4 s for 0.4 MB too. A cap would halve such a follower's rate |
| Sync only the records | The recovery point could then not move: after a roll Kafka would never recover that segment's indexes |
| Keep the standby from naming its leaders before it opens | The old writer's refusals come a trip later still, so batches would overtake anyway |
| No drain before the fence | It was the 3.7 s of one switchover's check. The same bytes would cross in the pause, with every client waiting |
| Open without the slowest coordinator or follower | Settling and syncing now take 0.1 to 0.3 s |
| Write a failover's abort markers before the opening | They wait behind the clients' backlog: seven producers in ten for over 0.2 s, and the last for 8.5. It changes the protocol |

## Left

After a switchover on sound machines, the first writes are replicated in 0.1 s and then **wait 0.7 to 1.7 s for their receipts,** although the copies are aligned before the opening. Shadows are renewed up to 1.7 s after it. Neither was traced.
