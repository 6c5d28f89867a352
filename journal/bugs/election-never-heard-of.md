# A failover keeps records that the writer had discarded unheard

IDs: K80
State: open
Found by: a model testing unclean elections

## How it showed

The writer loses a tail behind a cut line and dies. The new writer holds that tail, and the difference shows at the rejoin.

## Cause

The standby has received the same bytes as if there had been no election.

## Fix

None is possible while a writer may go on without its standby. Stopping it after an election until the standby has followed would break that promise. The witness keeps nothing on disk, so it cannot
carry the news. The records that are kept were acknowledged, and the rejoin quarantines the others.

## Test

The case `unheard_election` is expected to fail.

## Cost

None.
