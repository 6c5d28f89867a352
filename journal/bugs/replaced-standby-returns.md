# A replaced standby that returns acknowledges for its successor

IDs: steward-3
State: fixed in part
Found by: a model testing restores and link changes

## How it showed

A standby that was down was replaced by a cluster at other addresses, with the same cluster ID, and nobody was asked to vouch. The old one came back and followed again. The new one stalled, and the writer died. The failover was called lossless, and lacked 100 of 120 acknowledged records.

## Cause

A receipt named only the link and its generation, so the old standby's counted. `link replace-standby` asked for the operator's word only for a new cluster ID, and not even then on a disarmed link.

## Fix

- A receipt names its cluster, and the writer takes only its standby's.
- A cluster with the old ID at new addresses cannot be told from the old one that way. It gets the link only with `--vouch-peer-dead`, as one with a new ID does.

## Test

`ReceiptsIT`, and `LastResortTest#anEmptyNamesakeAtNewAddressesReplacesTheStandbyOnlyOnTheOperatorsWord`. `by-hand/replaced_standby_returns.py` has both forms, with `NEW_ID=1` and `MOVED=1`.

## Left

With the old ID behind the old addresses, as after an alias was moved, nothing is asked, and the loss remains if the old machines start again. That is the expected failure of the same case. To ask there would add a flag to every ordinary reinstallation.
The receipts of a returning standby that runs 0.5.0 name no cluster, and still count. A returning standby also goes on copying, and calls itself one.

A cure was not built. The standby would store the revision at which it was given the link, and the writer that of the last replacement. It changes the stored state and the protocol, and must still take back a backup of the standby from before a replacement, so it needs the simulation first.

## Cost

About 40 bytes in each message of receipts. A script that replaces a standby at new addresses under its old ID needs `--vouch-peer-dead`.
