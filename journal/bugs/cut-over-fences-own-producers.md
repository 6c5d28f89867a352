# A cut-over fences the destination's idle transactional producers

IDs: secure-5
State: fixed, but for a producer whose ID the migrated topics have too
Found by: a model testing migrations and security

## How it showed

A producer that had nothing to do with the migration, and had been quiet for longer than `connections.max.idle.ms`, got a fatal FENCED. No command named it.

## Cause

Producer IDs from before a cluster's first link or cut-over may equal the source's. Such a producer's marker would end another's transaction in a migrated topic, and no connection shows an idle one.

## Fix

The cut-over asks every replica of the copies for the producer IDs that it remembers, and fences only a producer that has one of those (`CopiedProducers`).
It does so before the fence, and again once the logs are final. With over 100,000 IDs, or a broker of an earlier release, it fences them all as before.
`migrate start`, its dry run and the cut-over's question name the cluster's transactional IDs.

| Other form, by reading | Why not |
|---|---|
| Refuse the cut-over | It would wait a week for the IDs of producers that are gone |
| Fence a producer only when it first adds a migrated topic | The list of those topics would have to outlive the migration and cross any later link. And under transaction version 2 the refusal meets a write, after which the client aborts and tries again with the same ID for ever |
| Make the copies forget the source's producers | A replica that rebuilds its state from the log has them again |

## Test

`cases/migration/cut_over_fences_own_producer.py`. Without the fix both of its producers are fenced. It ends as the expected failure for the one whose ID clashes. `own_things_stay.py` requires the name.

## Left

A producer that began on a link's other cluster is not looked for, since only the cluster that issued an ID has a note of that. With a clashing ID, its transaction in the migrated topic fails, and a restart mends that.
A model testing the runbooks found it, and saw no loss. Fencing it at the cut-over would cost the same restart, and was not built. `by-hand/peers_producer_after_a_cut_over.py` is the expected failure.

## Cost

One more call to each broker while writes are paused, on a cluster that issued producer IDs before its first link or migration.
