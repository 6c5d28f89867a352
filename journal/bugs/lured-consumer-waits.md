# A lured consumer waits 30 s for its offsets

State: fixed by default, before any release; open with `silent.region.consumers=true`
Found by: a model that had not written the calling of clients, by reading the client and then staging it

## How it showed

One broker a side, TLS and SASL, and no fault. Consumers called `endOffsets` after each poll. The longest time without a record, in their first 55 s:

| | Called | With `enable.metrics.push=false`, and so not called |
|---|---|---|
| Classic | 30.6, 31.0 and over 44.6 s | 0.3 s |
| `group.protocol=consumer` | 30.2, 30.7 and 31.2 s, each with a `TimeoutException` | 0.3 s |
| Four that only poll | 0.3 to 1.0 s | 0.2 to 0.3 s |

## Cause

A lure names the held socket as the leader, for 100 ms to 2 s. A look-up of offsets that starts then is queued for that node, and stays there when the true leader is back.
The node never becomes ready, so the request waits for its timeout. `beginningOffsets`, `offsetsForTimes` and a reset of the position take the same way.
A producer chooses the node only when that is ready, so it has no such request.

## Fix

Consumers are called only with `silent.region.consumers=true`. The others lose the telemetry subscription at their first push, which is empty.
The price is that a default consumer leaves a silent region after 30 s or more, and not 5, unless it has the manual's settings.

| Other form, by reading | Why not |
|---|---|
| Spare consumers that were seen to look up offsets | One that does so once a minute, or at a rebalance, is still hit |
| The keeper hangs up when the consumer stops fetching | A report takes up to 10 s among 48 brokers. A reset stalls only its own partition |
| Lure by a preferred read replica, which look-ups ignore | The right cure, but not built. The node must be listed when the fetch's answer is read, and something must then make the client ask for metadata again |

## Test

`CalledClientsIT#withoutItsSettingNoConsumerIsLured`. `CalledClientsTimes -Dconsumers=true -Dkinds='IDEMPOTENT|MEASURING'` has such consumers with the setting.
