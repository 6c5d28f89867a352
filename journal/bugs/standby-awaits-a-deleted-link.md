# A new standby goes on waiting for a link that the writer has deleted

State: open; `twinlog open` on the standby ends it
Found by: a model testing the fixes of losses in 0.6.0

## How it showed

A writer had two links, and its standby was installed again. One link was given to it with `link replace-standby --link main`. The other was deleted on the writer, with `--vouch-peer-dead`.

The standby stayed closed to clients and showed `links-missing`, so it could not be promoted. `check` failed, and advised `link replace-standby --all-links`.
That succeeded, said that `rejoin --all-links` would return when the standby was promotable, and changed nothing. `check` names `twinlog open` only for a writer that is lost.

After `twinlog open` the standby was ready, and a failover was lossless.

## Cause

By reading: `Serving.awaited` loses a link only when that link arrives, or at `twinlog open`. The refusal of flips came with 888706e9.

## Cure

`check` and the refusal of a flip now name `twinlog open` for a deleted link too.

The standby does not drop the link by itself. It cannot tell an empty installation from a backup, whose old copies of that link's topics would then be open to clients.
`link delete` already calls the standby, so the operator's word could ride on that call.
