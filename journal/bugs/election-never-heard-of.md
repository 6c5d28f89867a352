# A failover keeps records that the writer had discarded unheard

IDs: K80
State: fixed for a loss of power or disks; by choice for an unclean election that someone enabled or ordered
Found by: a model testing unclean elections

## How it showed

The writer loses a tail behind a cut line and dies. The new writer holds that tail, and the difference shows at the rejoin.

## Cause

The standby has received the same bytes as if there had been no election.

## Fix

None can work. Take two runs in which the standby has offsets 0 to 99 and the writer then loses its standby and its witness for good. In one the writer keeps its log. In the other it loses power,
and its disk keeps only the first N, for any N. The standby and the witness receive the same in both, so a failover cuts both at the same offset. In the first it must keep all 100, which were acknowledged
and had crossed. In the second only a cut at N or below is a prefix, and N may be 0.

No rule for the writer changes that, since a loss of power asks nobody. A witness with a disk, or a writer that stays closed after an election, still leaves these two runs. Where the news could
get through, acting on it would drop acknowledged records of which the standby has the last copy. As it is, those are kept, and the rejoin quarantines the others.

## Test

The case `unheard_election` is expected to fail.

## Cost

None.

## Since 0.5.0

The argument above holds only for the word "prefix". The harm is two acknowledged records at one offset, and a writer that stays closed prevents that.
With [the standby is the last replica](../last-replica.md) the failover keeps all 100 records, and no other record ever had their offsets. `cases/logs/unheard_election.py` asks for that now.
Whoever enables or orders an unclean election behind a cut line, or runs `accept-restore` there, has chosen two histories. A failover then keeps the standby's, and the rejoin quarantines the other.
