# The test of running clients failed at times for kafkajs

IDs: 0.5.0 K90
State: traced; the test's application was wrong
Found by: a model running the whole suite

## How it showed

Once, its idempotent producer ran out of retries on `NOT_LEADER_OR_FOLLOWER`. The logs of that run are gone.

## Cause

kafkajs tries a send six times, over about 10 s. It means to give an idempotent producer endless retries, and warns of fewer, but its `producer()` always passes options that hide that default.

24 such producers went through a lossy failover on 0.5.0, which opened after 4.2 s. None failed. In the ten whose tries were read, the first send needed four or five of its six: the dead writer took two, then came
the hang-up on a write that may be abandoned, and the refusal that tells a gap from an overtaking. That last error is the one that was seen. So a slower failover fits, though it was not staged.

On stock Kafka, the death of one broker in three ended 10 of 24 such producers.

## Fix

The application sets endless retries, and fails any send that takes over the brief's 60 s. A second reader found that looser than before at switchovers, so the test also fails if a send needs more than the default's tries anywhere but after the failover. The manual gives that setting. The two refusals stay, since each prevents a duplicate or a loss.

## Test

`RunningClientsIT`.
