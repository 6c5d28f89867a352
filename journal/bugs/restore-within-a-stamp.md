# A restore went unseen while the stamp stood still

IDs: K8
State: fixed
Found by: a model testing restores and link changes

## How it showed

Records crossed while the standby's controller was frozen, and the writer was restored from a backup of that time. The standby kept 10 of 110 records, put 100 in quarantine, and `check` passed.

## Cause

Only the standby's driver raised the stamp, and only after its controller had stored the last one.

## Fix

Each broker of the standby remembers the highest stamp that it has had from the writer. When the stored one stands still for two seconds, each raises the writer's itself, and stores it when it can.

A backup that has the writer's last stamp holds exactly what a loss of power at that moment could leave, and the standby must follow that without an operator.
So nothing can tell the two apart. The records are in quarantine, and `history` has the truncation.

## Test

`cases/links/restored_in_a_stall.py`. `cases/links/restored_with_the_last_stamp.py` is expected to fail.

## Cost

While the stamp stands still, one call a second from each broker of the standby.

## Since 0.5.0

The argument above was wrong in its premise. A restore and a loss of power do look alike, but nothing obliges the standby to follow a loss of power.
[The standby is the last replica](../last-replica.md) follows neither. `cases/links/restored_with_the_last_stamp.py` passes.
