# Under TLS, a node that is starved of CPU can be swamped by redials

IDs: suite-3
State: mended in part: a sandbox's dials are cheap. Nothing limits their number
Found by: a model running the cases on too few cores

## How it showed

At load averages of about 300, five of 23 secured cases failed, four of them at `link create`. Brokers missed heartbeats, and commands got no answer. Nothing was lost or answered wrongly.
Two of the five already had [the longer heartbeat](secured-sandbox-stays-fenced.md), so that was not the whole cure. In `second_addresses` the controller finished no handshake in 10 s, while each broker dialled about ten times a second.

## Cause

Each call in flight has a connection of its own, and a call that times out closes the idle ones too. So a slow answer leads to many dials.
Each dial opens the key store and the trust store anew, to pick up rotated credentials. A sandbox's nodes have no optimizing compiler, and there the stores' 10,000 rounds of key derivation cost about 120 ms of CPU a dial.

The first guess was the handshake. Making a key, signing and verifying take 4 ms together.

## Fix

The sandbox writes its stores with one round. Their password is random, so the rounds protected nothing. Preparing a dial then takes 8 ms. Both figures are means of five, after a warm-up, on a busy machine.

## Left

Real stores keep their rounds, and real brokers have the compiler; that was not measured. Untried cures: keep the opened stores until their files change, or limit the dials in flight to each address.

## Test

`CertificatesTest`. What is left has none, since it needs a starved machine.

## Cost

None.
