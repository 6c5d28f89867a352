# librdkafka's transactional producer forgets the standby at a switchover

State: fixed
Found by: killing the new writer under load, half a second after a switchover

## How it showed

3 of 48 producers on librdkafka 2.13.2 did not follow the failover, and in another run 7 of 12 had not after 120 s. They dialled only dead brokers.

## Cause

A producer that is told a coordinator whose ID it does not know asks for the brokers alone. That answer left out the standby's, [for the sake of new members](member-stranded-at-the-standby.md), and the client dropped them.
It would have heard of them again with its next look-up of a topic.

## Fix

A connection that has asked for a transaction coordinator is no new member's, and is told of both clusters.

## Test

`cases/producers/spares_stay_listed.py` asks as that client does.
