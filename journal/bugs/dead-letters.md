# A share group's dead letters were dropped in a pause without a lease

IDs: none
State: fixed
Found by: a model testing ordinary operations

## How it showed

After 45 s without a lease, 4 of a share group's 1,400 dead letters were never written. `check` also named the broker that writes them as a direct producer.

## Cause

Kafka 4.4 tries the fence's refusal five times, in about 30 s, and then archives the record regardless.

## Fix

`DeadLetters` wraps Kafka's writer of dead letters. For a linked topic it repeats every failure that may pass, and waits while the link takes no writes. After a handover it never reports an end, so the record stays unarchived and is
delivered again. A hook was not used, since Kafka 4.3 lacks the class and every hook must fit both releases. Holding the refusal instead fails too: Kafka counts a timeout as an attempt.

## Test

`DeadLettersTest`. On real processes, the same pause then lost 0 of 1,377 (one run).

## Cost

A letter may be written twice, as after Kafka's own retries. A dead-letter partition that has no leader now holds its share group's start offset until it has one.
