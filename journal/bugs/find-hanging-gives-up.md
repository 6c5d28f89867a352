# Kafka's `find-hanging` fails on a healthy writer

IDs: conn-3
State: fixed
Found by: a model testing clients and connectors

## How it showed

`kafka-transactions.sh find-hanging --broker-id` asks for the producers of every replica on a broker, and gives up at the first error. Each linked follower, and each of Twinlog's own topics, gave one.

## Cause

The fix that makes such a description wait for the standby asked for a receipt, which only a leader gets. So that half was new since 0.5.0. Twinlog's topics are listed, but closed to every client.

## Fix

A follower waits for its high watermark, which has waited for the receipt. Twinlog's topics are described as having no producer.

## Test

`clients/find_hanging.py` failed for both reasons without the fix.
