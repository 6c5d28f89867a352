# The manual's own setting made groups rebalance at a lossless failover

IDs: history-3
State: the advice is mended; open for an eager assignor with a trigger that is shorter than the outage, as on stock Kafka
Found by: a model checking clients' records under faults

## How it showed

With `metadata.recovery.rebootstrap.trigger.ms=2000`, classic members lost their partitions, and those without a commit skipped records.

## Cause

Java's timer runs until a Metadata request succeeds, and a failover takes longer than 2 s. The client then forgets its topics.

## Fix

The manual gives consumers 30 s, and no code changed. Producers and admin clients keep 2 s. So does the drill, whose workload a second reader would not have eased. [Stock Kafka does the same](../clients-on-stock-kafka.md) when no broker answers for longer than the trigger.

That still harmed any failover that an operator took over 30 s to order. So the manual now also asks for the cooperative assignor, whose members keep their partitions through the rebalance.
One run on 2 x 2 brokers, with a lossless failover 45 s after a kill, and four groups of one Java 4.4 member for each row:

| Settings | Rebootstraps | Members that lost their partitions |
|---|---|---|
| Kafka's defaults, subscribed by name or by pattern | 0 | 0 |
| A trigger of 30 s | 4 | 4 |
| The same and the cooperative assignor, by name or by pattern | 4 | 0 |
| A trigger of 2 s and the cooperative assignor | 92 | 0 |

Dropping the trigger from the advice was rejected, by reading: among dozens of silent brokers a client is always dialling one, and so never turns to the standby.

A cure in the broker was built and dropped: a standby without a writer answered a waiting member's Metadata from its last view, which resets the timer. With a trigger of 15 s and a failover after 17 s, 0 and then 3 of 8 members lost their partitions, against 8 without it.
The client queues a look-up of its coordinator at each poll, the standby holds each for 3 s, and the Metadata request waits behind a dozen. Answering those at once was not built: a standby cannot tell a dead writer from a cut line, behind which its last view may lack partitions and so cause the same rebalance. No cure can help a trigger that fires before the client has left a silent broker.

**Cost:** among many silent brokers a consumer may now take 30 s to leave. That was not measured. The published figures for a silent region were taken with the old setting.

## Test

`cases/clients/advised_settings.py` reads the settings from the manual, and fails over once their trigger has fired. With the old ones, 8 of 8 members lost their partitions. `trigger_inside_the_outage.py` keeps those, as an expected failure.
`trigger_outlasts_the_outage.py` has the eager assignor, which shows any rebalance, and a prompt failover.
