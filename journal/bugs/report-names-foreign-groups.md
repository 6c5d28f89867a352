# A failover's report named groups outside its link as rewound

IDs: a lead of 0.5.1
State: fixed
Found by: a model checking clients' records under faults, once; a model reading the code found the cause

## How it showed

`rewound_groups` named another link's groups. Their offsets had not been touched.

## Cause

A shadow has all of the writer's groups. After a standby's loss of power, the settlement named each that had a commit above its marked offset, and only afterwards left out those of other links or of none.
The finder's script did not repeat it. It waits 8 s after the broker's return, and by then the note of the loss of power has probably gone.

## Fix

Only the link's own groups are named there (`Settlement.toKeep`). A group of any link is still named if its offset is lowered to a cut. There is no cost.

## Test

`cases/logs/resets_and_power.py` has a group that the link excludes. Without the fix the report named it.
