# Automatic failover did nothing and said nothing

IDs: flips-1, more-6
State: fixed
Found by: a model testing flips and the one writer

## How it showed

After the standby's first broker had crashed, the writer's region died and nothing happened for 65 s. With the witness dead too, there was no
`failover-withheld`.

## Cause

The job asked once whether its broker was the driver, and a deputy starts it before it is. It looked only while both grantors answered, and ran only
on an armed, following standby.

## Fix

It runs beside every job of a standby, asks at each turn, and records why it cannot act: no witness, no controller, not armed, or still joining.

## Test

`UnattendedTest`: a deputy that becomes the driver, and three of the reasons.

## Cost

None.
