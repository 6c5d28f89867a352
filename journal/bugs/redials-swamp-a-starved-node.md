# Under TLS, a node that is starved of CPU can be swamped by redials

IDs: suite-3
State: open; no fix was built
Found by: a model running the cases on too few cores

## How it showed

At load averages of about 300, four secured cases failed: `rehearsal_has_a_failovers_access`, `export_and_apply`, `second_addresses` and `broker_without_witness`. Brokers missed heartbeats, and commands got no answer. Nothing was lost or answered wrongly.
The last of them already had [the longer heartbeat](secured-sandbox-stays-fenced.md). In `second_addresses` the controller finished no handshake in 10 s, while each broker dialled about ten times a second.

## Cause

By reading: each call in flight has a connection of its own, and a call that times out closes the idle ones too. So a slow answer leads to many handshakes, which Kafka does on the network threads that also carry the answers.
A sandbox's nodes have two such threads a listener, and no optimizing compiler.

## Left to try

Limit the dials in flight to each address, or let a dial outlast its call and keep the connection. Every call uses that code, and a limit delays the first calls after a line is mended. So it needs the whole suite and the drills behind it.

## Test

None: it needs a starved machine, and does not show every time.
