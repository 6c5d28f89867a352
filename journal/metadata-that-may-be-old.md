# Metadata that may be old serves nobody

## The problem

A cluster that has restarted as a whole may be a backup. In 0.3.1 a restored standby behind a cut line [served a revoked user](bugs/restored-permissions.md), and a restored
writer that could reach nobody gave clients old ends and offsets.

## The rule

A broker gives out no record or offset of a link that it started with until another party confirms that link (`OldMetadata`). Until then the link's logs count as
[in doubt](last-replica.md), so the closure is the one that a short log has. Only a standby's offsets needed a new interceptor (`UnconfirmedLinks`).

| Broker of | Confirmed by | Why that is enough |
|---|---|---|
| Either side | Its own lease | The standby's and the witness's grants name the stamp, and the cluster's own grants end when it restarts as a whole. A failover opens a standby in this way |
| A standby | The witness's `standbyStamp` (`ExpectedStamp`) | The highest of the standby's own words and the writer's less one. It counts only once the writer has introduced itself to that boot |
| A standby or deposed writer | A round of copying permissions | Its records may lag, as any standby's do. Only its permissions could do harm |
| A standby or deposed writer | A fellow broker, once this one has reached its metadata | So a rolling restart asks no other site |

A standby that is not confirmed raises no stamp. Otherwise first contact would bring it level with the writer's, and the witness would confirm it before its permissions had crossed.

## Options

| Option | Why not |
|---|---|
| Detect that all controllers have restarted, as `OwnGrants` does | The brokers are what serves, and each must know before it leads. Their own memory does that with no change to the controller |
| Let a fellow confirm a writer's broker too | A backup's broker that has a lease knows that it lacks the stamp, but its fellow would not. So one broker that restarts in an isolated writer serves nothing |
| Confirm a standby by the writer's stamp | That says only whether it is a backup. The copy of permissions both tells and mends, and runs four times a second anyway |
| Close only clusters that have an authorizer | A restored standby also gave a group offset 10 for 110 |
| Exempt a deposed writer, whose records are old anyway | The first draft did. A backup of an old writer that heard only the witness then served revoked users |
| Hang up on every linked login, as `ClosedCluster` does | The same users may serve unlinked topics and a link in the other direction, which an ordinary restart must not close. So it is done only on a listener that serves nothing else |

A promotion told the witness its old generation's stamp under the new generation's ticket. That was harmless while only a standby's word was kept, and is now 0.

## Tests

The simulation has the invariant `OLD_METADATA_SERVES_NOBODY`, and now converges only if every broker of both clusters serves. Four weakened rules each break it:
`WRITER_SERVES_FROM_ITS_START`, `WITNESS_EXPECTS_THE_LAST_WORD`, `ANY_FELLOW_CONFIRMS` and `UNCONFIRMED_STAMP_RISES`.

The first case for the writer (d13066a8) passed without its fix. The sandbox's restore copies files, which a broker notices, so its logs were in doubt already.
`links/restored_in_isolation.py` now rolls a cleanly stopped cluster back in place. `links/standby_may_be_old.py` has the standby. Without the rule each
answered an end and an offset of 10 for 110.

`permissions/restored_standby_grants.py` was an expected failure. It now takes silence for a refusal, and also requires that the standby serves again.

## What is left

- A revoked user can log in to a direct listener of an unconfirmed cluster that has unlinked topics, list its topics, describe its groups and use unlinked names.
- A failover of a restored standby opens it with the backup's permissions. `check` warns beforehand, but the report does not give their age.
- A backup from the standby's last two stamps passes for new. The stamp stands still behind a cut line, where revocations do not cross either.
  A broker whose disks show copied files could refuse the witness's word, which would close that for backups of files.
- The rule begins with a broker's first start after its whole cluster has this release.
