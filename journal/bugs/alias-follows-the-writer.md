# Commands and brokers stayed with an alias that had moved

IDs: none
State: fixed
Found by: a model testing 0.3.1

## How it showed

The link named the writer by a DNS alias, which the disaster plan pointed at the new writer. 14 of 24 calls of `lost` and `verify` then failed. In a later run the new writer, once restarted, never reached the old one, and the rejoin did not end.

## Cause

Both begin at a random one of the link's address and the brokers that were learned through it, and moved on only if nothing answered. The alias answered, as the wrong cluster.

## Fix

A command passes over an address that leads to its own cluster. A broker's call to the wrong cluster is refused with `misdirected`, and the next one goes elsewhere.

## Test

`cases/replay/alias_follows_the_writer.py`, and `ConnectionsTest` for the broker's part.

## Cost

One more call when a command first dials the other cluster.
