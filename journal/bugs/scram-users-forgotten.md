# A restart forgot every SCRAM user

IDs: field-11
State: fixed
Found by: a model testing permissions and following listeners

## How it showed

After two users were deleted on the writer, a restarted standby broker refused the operator. The finder showed the same on stock Kafka 4.4.0.

## Cause

`ScramDelta.apply` drops a mechanism's map when a deletion finds it empty, and goes on filling the dropped map.

## Fix

`ScramImages` computes that method's result anew, on brokers and controllers.

## Test

`cases/permissions/deleted_user_then_restart.py`, which fails on 0.3.0.

## Cost

A second copy of a mechanism's users at each change of one. Users that a snapshot of 0.3.0 has already lost do not come back.
