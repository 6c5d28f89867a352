# Drills and upgrades during the last fixes

A model that wrote none of the product's fixes ran these, on seeds that were chosen beforehand. Other tests shared the 32 cores, so the times say little. Each ran once.

| Run | Seed | Commit | Load average: mean, most | Result |
|---|---|---|---|---|
| Upgrade from 0.3.0, plan `mixed` | | 57454057 | 173, 277 | Passed: 86,723 records and 5,010 commits, over three failovers |
| `main-job`, with librdkafka | 9501 | 57454057 | 137, 182 | Passed |
| `chaos-small` | 9511 | 57454057 | 129, 175 | Failed `loss-accounted`, by [a fault of the checker](bugs/checker-charges-a-loss-twice.md). Its records pass the mended one |
| `chaos-small`, secured | 9515 | 065599fb | 208, 376 | Failed `steps-done`, and so left out its last failover and switchover |
| `main-job`, with librdkafka | 9502 | c6b02101 | 251, 419 | Passed |
| `chaos-small` | 9512 | b03f22aa | 116, 173 | As 9511 |
| `chaos-small`, secured | 9516 | 43909773 | 85, 149 | Failed `loss-accounted`, by [a new bug](bugs/lost-names-a-surviving-commit.md), and `no-fatal-error` |
| Upgrade from 0.3.0, plan `mixed` | | 364f21aa | 380, 452 | Passed: 59,978 records and 6,001 commits, over three failovers |
| `main-job`, with librdkafka | 9503 | be013bfe | 281, 402 | Passed |

In 9515 a broker's disk was wiped during a rejoin, at a load average of 200 to 376. The rejoin went from step to step and ended by itself after about 137 s, and the drill allows 120.

In 9516 one unclean election took 89 s, most of it in restarts of brokers. Kafka logged that it rolled back the four fenced producers' transactions for their timeout of 60 s. No stock control was run.

Not run: `chaos-small` on 9513 and 9514, for lack of time, and anything with 2 x 10 brokers.
