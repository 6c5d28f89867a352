# A rehearsal of the final check of 0.6.0

A model that wrote no product code listed the promises, read the changes since 261a66a9 for a mixed pair, and recorded clients under faults.
It follows [the last check of 0.5.0](last-check-0.5.md). That release's recorder is now in the repository, as `system-tests/by-hand/history`.

## The promises

| Promise | Where it is made | The record requires |
|---|---|---|
| Offset N is the same record. A failover keeps an exact prefix and reports its cut. A switchover loses nothing | The brief, P1 | `L1`, `F1`, `L5`: all replicas are equal, and each acknowledged record is at its offset or beyond a lossy cut |
| One cluster takes writes | The brief, P2 | `W1`: probes of both clusters every 40 ms |
| Consumers skip and reorder nothing | The brief, P3 | `G1`, `G2`, `G4` |
| No duplicate, and no false one | The brief, P4 | `T1`, and `C1` for a send that fails |
| Transactions are whole, and those open at a failover are aborted. The standby shows only what is kept | The brief, P5 | `T2`, `T3`, `T4`, `B10`, `L3` |
| A suffix is reported and quarantined, and stays away | The brief, P6 | `Q1`, `Q3` |
| A lossless failover takes nothing back, and any other needs consent | P7 | `S2`, `S3`, `Q5` |
| Clients follow, protection returns, and topics and permissions cross | The README | `C1`, `S8`, `K3`, `O5` |
| New: the named IDs' transactions go on after a lossless failover, and no others | P5 | `T5`, which is new, and all of the above for those producers |
| New: a level link needs no recovery point | [Synchronous links](../docs/synchronous.md#transactions) | All of the above, with steps that begin in order |
| New: default Java 4.4 producers leave a silent region | [Clients](../docs/clients.md#calling-java-44) | `C2`, which is new: each works again within 28 s of the freeze, and so before its own timeout. Only a note within five minutes of another fault |
| New: the link goes round a slow broker | [Synchronous links](../docs/synchronous.md#a-slow-broker-on-the-standby) | All of the above, through a failover beside a bypassed broker. It counts bypasses, and does not time them |
| New: links share a listener | [Links](../docs/links.md#one-listener-for-several-links) | With `SHARED=1`: the same rules for clients that use both links, in flips without loss |
| New: 140,000 partitions; names move between links; the brief's rates and 60 s | The changelog | **Nothing.** This record cannot show them |

## The plan

It was written before any of these runs. Each runs once.

| Seed | Run |
|---|---|
| | `upgrade.py` from 0.5.1, `PLAN=degrading`: a default link with a switchover, a failover and two degradings while mixed |
| 7501 | `record.py`, synchronous, with the default plan, and then `plants.py` |
| 7502 | The same with `MODE=async` |
| 7503 | `SHARED=1 MIX=0 RUN_S=0 DEATHS=kill,pause PLAN=neighbour,switch,plain,neighbour,silent,switch` |
| | `upgrade.py`, `PLAN=mixed`: an asynchronous link |

The machine never became free, so **none of these has run.** Two short runs on one broker a side take their place for now. The recorder's `SHARED=1`, `MODE=async`, `slow` step and faults of single nodes have not run since it was adapted.

## What ran

**Seed 1,** on 11661aa3, with `PLAN=silent,switch,lag` and no other faults, at a load of about 110. All 24 rules held, in 75,783 acknowledgements, 152,871 reads and 3,609 transactions. Each step began in order.

- The failover from a frozen writer was lossless, and a kept transaction went on across it. The four default clients worked again 4.3 to 9.2 s after the freeze. Consumers were then still called by default; `C2` now asks only for the producers.
- The failover behind a cut line was refused without `--accept-loss`. It then lost 1,942 acknowledged records, of which `lost` listed all but 102. Those are in compacted or trimmed topics and in quarantine, and it counted them as doubtful.
- The checker caught all 37 planted violations in this record.
- `C2` at first allowed 30 s from the failover, in which a client's own timeout could have passed it. It was narrowed, and the record checked again.

**A cut-down upgrade,** from 0.5.1 to 3fd053d4, with `upgrade.py`'s load and verdict on a secured, synchronous pair. It passed, with 11,279 records and 879 commits.

- The standby was upgraded, and took a switchover with a transaction open. It was then killed, and 0.5.1 failed over without loss. The other cluster and the witness followed, and the link switched over again.
- The link kept its recovery point until the witness was upgraded, and was in order 8 s later. `upgrade.py` now requires both.
- It had no cluster of two releases, no degrading and no node that went back. Nor did it compare the quarantine, history and permissions that 0.5.1 had stored.

## Reading for a mixed pair

Nothing was found that a node of 0.5.1 would misread. Only part of the changes was read: those of calls, stored state, the drivers and the streams.

| Change | Before every node speaks protocol 7 |
|---|---|
| The order | No writer vouches, so `ordered` and `bases` are not stored, and none of their calls is made |
| Deflated state | Only a value that no link of 0.5.1's size has. The limit rises with `deflates`, which waits |
| Held sockets, a shared listener, moves, bypasses in a rejoin | Each waits. `moves` is sent to an old witness, which ignores it, and is 0 in its answer |
| The tag for a strained writer | Sent at once. 0.5.1 uses no field of that number |
| The coordinators' own fetcher | At once. To an old leader it is one more stock fetcher |
| A rehearsal's calls | They gain fields, which a new broker does without |

The page of formats lacked `bypasses` and the notes `neighbour` and `resumed`. It said that `StoredFormatsTest` had samples of each release, but the last was of 0.3.1.
It now opens 29 more kinds of attachment, with made-up values that the code of 0.5.1 and of today wrote. The history's records since 0.5.0 and the groups' later notes still have no sample; only the upgrade opens some of them.

The manual was wrong in four places: a following listener may serve several links, a neighbouring link's groups are protected, a switchover can hold up the other link's transactions, and P5 knew no link without a recovery point.

## On b9af3369

After the whole suite had passed, side by side, once each, with three brokers a side but for the last.

| Run | Result |
|---|---|
| The recorder, seed 7501: 10 flips, 16 faults, 188,899 acknowledgements | 23 of 24 rules held. **`C2` failed:** two default producers stayed in the silent region, where the calls are now off |
| `upgrade.py`, `PLAN=degrading` | Passed, over four failovers |
| `two-links`, seed 1, with faults in flips and librdkafka | Every promise held. Whether a link was in order was not looked at |
| `exits_from_the_order.py`, `EXIT=midway` | Inconclusive, apparently since `--combined` puts the only controller in the broker that dies. A copy without that flag passed all three faults. The script still needs that mend |
| A longer form of `EXIT=waiting` | Passed. A point replaced the bases once the owed commit had ended, and not before |

Not run: `chaos`, `power-loss`, `main-job`, the recorder's other two seeds, and `PLAN=mixed`.
