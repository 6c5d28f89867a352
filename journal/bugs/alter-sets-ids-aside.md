# After a topic had changed links, the old link's switchover fenced its producer

IDs: hist3-6
State: fixed
Found by: a model checking its record of clients' requests against the promises

## How it showed

A topic got a link of its own and was switched over, and its application started again there. The old link was altered, and switched over too. The running instance was fenced, and the old one could go on.

## Cause

A standby joins again after `link alter`, and set every idle ID aside as an old writer does, also those in use for the link that it writes. The switchover then preferred the other cluster's older record,
since its last transaction had written the link that flipped.

## Fix

After an alter the standby leaves marked IDs as they are, and those in use too if it writes another link. And a record that the other cluster has set aside no longer replaces a later entry,
and one that is surely later counts whichever link it wrote. Without these two rules the model still revived a fenced instance, about once in 60,000 and in 300,000 runs.

## Test

`cases/producers/topic_changes_links.py`. `SuccessionTest` now alters links and moves the application between them, and fails if an alter marks every ID.

## Cost

A standby that writes another link keeps its own use of a transactional ID across an alter, as it does between alters. The writer's producer of the same ID is then fenced at the flip.
