# Checking the upgrade from 0.3.1

## The problem

`system-tests/by-hand/upgrade.py` had passed once, early in the work on 0.5.0, and it left the link asynchronous. Of the history it compared only each event's kind and generation, and it never opened the kept copy of a deleted topic.

## What it does now

A secured pair of 2 x 3 brokers on 0.3.1 takes plain writes, transactions, two groups and two exactly-once pipelines throughout.

1. On 0.3.1 it fails over with a loss, switches back and deletes a topic, so that there is something stored of each kind.
2. It rolls the nodes, with a switchover, a lossy failover and a node going back on the way. `link alter --mode sync` must be refused then, and also while only the witness is old.
3. Every field that 0.3.1 showed in `history` and `quarantine export` must be unchanged, and so must users, ACLs and an idle group's offset. The kept topic is restored and read. The witness stores nothing, and starts on its old settings and keys.
4. It switches over and fails over, makes the link synchronous under an open transaction, switches over, and fails over without `--accept-loss`.
5. Each record must be stored once, in order, and at its acknowledged offset. What is gone must be listed by `lost` and put back by the replay. Nothing that was acknowledged or read on the synchronous link may be gone.

## Runs

| Code | Plan | Load average | Result |
|---|---|---|---|
| 19e095a5 | `mixed` | 210 to 330 | Passed: 104,852 records and 4,431 commits, over four failovers |
| 89b2fea9 | `mixed` | About 590 | No verdict: a command of 0.3.1 timed out before any node was upgraded |
| 89b2fea9 | `mixed` | 330 to 500 | No verdict: the machine's disk filled during the last roll, and five brokers got "No space left on device". The flips between the releases had worked, but no record was checked |

**So the upgrade has not been shown on the final code.**

As the changelog says, `lost` exits with 1 for a failover whose rejoin had a broker on 0.3.1. It still listed every record that was gone.
