# The test of running clients started them before their topics were known

IDs: none
State: no bug
Found by: a model running the whole suite on an overloaded machine

## How it showed

`RunningClientsIT` failed before its first flip: aiokafka's group never committed. Its log said "not found in cluster metadata" for both topics.

## Cause

It joined 0.2 s after the writer had made the topics, and 0.9 s before the standby had. Which broker it asked is not known. Told of no partitions, it waits five minutes for its next metadata.
Any broker of Kafka's may answer so just after a topic is made; a standby's answer trails by the time that the topic takes to cross.

## Fix

`Fleet` starts the applications once every broker of both clusters knows the topics. No check changed.
