# No lossless failover if the witness restarts after the writer's death

State: open; no fix can exist for the witness's restart while it stores nothing, and the attempt for the standby's failed
IDs: 0.5.0 K75
Found by: a model reading the project's records

## How it showed

The failover needs `--vouch-peer-dead` and `--accept-loss`, though the standby has everything. After a restart of the whole standby it needs the second. None starts by itself.

## Cause

The witness [keeps nothing on disk](../pinning-the-witness.md), so nobody knows whether the writer had a degraded lease. A standby that restarts as a whole may be a backup.

## Fix

None. Take two histories. In one the writer is dead. In the other it woke behind a cut line after the standby's last look, got a degraded lease, acknowledged a write, and then the witness restarted.
The standby and the new witness know the same in both, so the failover cannot be called lossless.

| Way out | Why not |
|---|---|
| Seal as soon as the lease has run out | A writer that was only away would never resume. Automatic failover does that, by choice |
| Give the witness a disk | An old disk would hide a degraded lease. Callers could expose it as they do [an old memory](witness-resumed-from-a-snapshot.md), but the one who knows is dead |
| Trust a restarted standby that has the witness's stamp | A stamp is a second old, so a backup of that second has it too |

## The attempt for the standby

A standby whose writer is silent would sync, and leave one mark on its disks and at the witness. Disks with the witness's mark would be whole. `RestartedStandbyTest` runs the real failover with a stand-in for that mark.
It makes the plain restart lossless. It also breaks `LOSSLESS_TAKES_NOTHING_BACK`:

1. An image is taken of the marked standby.
2. Both clusters lose the witness. The writer returns on the standby's lease, takes writes, and dies.
3. The standby goes back to the image, and reaches the witness, which still has the mark.

To be safe the standby would have to refuse every lease until the witness has dropped the mark. But a writer is promised to resume with its standby alone. So nothing went into the product.

## Test

`cases/flips/witness_restarts_after_the_writer.py` is an expected failure, and so is `RestartedStandbyTest`'s first story.

## Cost

None, since the product is as in b2c90192.
