# Tests that did not wait for what they took for granted

IDs: chk5-2
State: fixed; open for aiokafka's deadline
Found by: a model testing the suite by reading it

## How it showed

Races in three tests each refused a submission. These are others of their kinds. None was seen to fail.

## Cause

The controller answers before its brokers know. A client asks any broker, and `status` leaves out one that takes 2 s.

## Fix

| Test | Now waits until |
|---|---|
| `Site.create`, `OperationsIT`, `LinkLifeIT` | Every broker has the topic's ID. A write could go to a deleted namesake |
| `Side.awaitTopic`, `TornFailoverIT` | Every broker has the topic, and not any one |
| `Clients.createTopics`, `RestingLibrdkafkaIT` | Both clusters have the topics |
| `MirroringIT`'s tombstone, `PermissionsIT`'s backup | The standby has the value, or the user |
| `CausesIT` | `status` shows all nine releases |
| Seven cases, and those that use `linking.create_topics` | A broker lists the new topic with its leaders |

An independent reader found those as strict. Two more waits, in `OutageIT` and `WholeTransactionsIT`, would have let a wrong `status` pass for a while, and were taken back.

`RunningClientsIT` once counted an unknown outcome for aiokafka at a switchover, with a `TimeoutError`. That is its application's own deadline of 20 s.
Thirty such producers then ran through 20 switchovers with equal node IDs, at a load average near 200, and with brokers frozen in turn during the last 14.
No transaction passed the deadline in the 16 whose command took 3 to 16 s. The other four took 21 to 33 s. In those, transactions passed it, or producers failed because a broker had closed the connection of their
look-up, which [that library does not survive](clients-that-lose-their-coordinator.md). So a slow switchover is the likely cause. The failed run's logs are gone, and the test is unchanged.

At a load average of 430, `OneWriterIT`'s sandbox did not start, since the first call to its witness timed out. The sandbox now tries `link create` once more after that refusal.

## Test

Those tests.

## Cost

`RunningClientsIT` fails on a machine on which a switchover takes about 20 s.
