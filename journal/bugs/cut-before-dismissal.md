# librdkafka members read new records before older ones

IDs: clients-10
State: fixed
Found by: a model testing consumers and groups

## How it showed

After the failover of an isolated region, 3 to 8 of 8 members got the record at the cut before about 1,400 surviving ones.

## Cause

The check of its position was answered before its heartbeat. At a truncation librdkafka drops its queue and seeks to the cut.

## Fix

For five minutes, librdkafka's checks of old positions time out during a connection's first 10 s. A member that resumes gets no epoch, so it makes no check and does not wait.
The check names no group, so the leader cannot wait for the dismissal itself. A member whose dismissal takes longer can still meet the race.

## Test

`GroupsIT.librdkafkaHearsOfTheCutOnlyAfterTheTimeForTwoHeartbeats`. The script that showed it is a race, and is not in the suite.

## Cost

librdkafka consumers that are not dismissed resume up to 10 s later.
