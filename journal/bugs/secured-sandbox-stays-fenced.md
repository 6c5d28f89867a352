# A secured sandbox on a starved machine lost its broker at `link create`

IDs: none
State: fixed in part, in the sandbox
Found by: a model running cases on a starved machine

## How it showed

Four runs of two cases ended with "the cluster has no live broker" or no answer, at load averages of about 300.

## Cause

The sandbox set `broker.heartbeat.interval.ms` to 500, and Kafka uses that as a heartbeat's timeout too. After one missed heartbeat the broker dials its controller again, and with mutual TLS that took longer every time.
Meanwhile the node closed up to ten connections of its own a second. Those are probably Twinlog's calls, which also dial again after a timeout; that was not traced.

## Fix

A secured sandbox keeps Kafka's 2 s. No limit of any test is changed.

Left: on a starved machine, `flips/second_addresses.py` met a controller that finished no handshake within 10 s, while each broker closed about ten connections a second. The interval does not cure that.
A limit on the dials that are under way to one node probably would; it was not built. Another key type would not: under the sandbox's compiler, signing takes 2.1 ms with its EC keys, 1.9 with Ed25519 and 13.9 with RSA.

## Test

`cases/permissions/mass_revocation.py` failed so in three runs of three, and then passed two of two at a similar load.

## Cost

A secured sandbox's broker takes a few heartbeats, and so a few seconds, longer to start and stop.
