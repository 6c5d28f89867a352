# A replaced standby's first copy slowed the producers

State: fixed
Found by: the model that had written [the rule](../pushing-back.md)

## How it showed

After `link replace-standby` on a line of 300 KB/s, a producer could not write 10 MB in 25 s. The manual promises that a first copy slows nobody.

## Cause

Only a link that had never held or flipped was spared.

## Fix

The writer notes a first copy with the replacement, and with a change that adds topics without staging them (`FirstCopy`). It slows nobody until it next holds. So on a line that is too narrow for its load, such a link does not return.

## Test

`cases/links/first_copy_slows_nobody.py`. The change of topics has none.
