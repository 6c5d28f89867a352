# An old writer's unconfirmed revocation undoes a later grant

IDs: 0.5.1 wires-2
State: open
Found by: a model testing clients and their connections

## How it showed

An isolated writer was sent a revocation and a denial, and confirmed neither. After a lossless failover both were repeated at the new writer. The grant was then made again and the denial deleted.
Within 20 s of the old writer's return, the grant was gone from the live writer and the denial was back. `check` and `history` said nothing.

The isolated writer also held the first call for 60 s, and with it all calls of that Java admin client.

## Cause

By reading: the old writer stores a revocation before the standby has it. Its stamp and the new writer's are concurrent, and of conflicting changes a revocation wins. So the error always closes access, and never opens it.

## Fix

None was built.

| Option, by reading | Why not |
|---|---|
| The new writer's change wins | The manual promises that a revocation wins, and that one made on either cluster crosses. An urgent revocation on a cluster that is cut off would be lost |
| Only an unconfirmed revocation loses | A stamp does not say whether its change was confirmed, and a deposed writer does confirm revocations. It needs a new stored field, and still changes that promise |

## Test

`by-hand/unconfirmed_revocation_returns.py` is expected to fail.

Not shown, in one run: by reading, a deletion's [stored filter](commands-without-records.md) does the same to later grants that match it, if the writer dies within one poll of confirming the deletion.

## Cost

None.
