# Three answers about groups mislead, though nothing is lost

IDs: route-2's third, the rest of route-1, and a lead
State: open
Found by: a model testing clients and connectors, and one reading the code

## How it showed

| Answer | Cause | Why it stays |
|---|---|---|
| The retry of a consumer group's deletion gets `GROUP_ID_NOT_FOUND` | The first try took effect, and its answer was withdrawn | Share groups have a note for this. It goes before the answer is held, so it would not help here |
| A running share group is described as empty after a flip, until a member's next heartbeat | Its members join again | A description that waited for them would take a whole session if they had died |
| An old writer's direct listener gives `POLICY_VIOLATION` for the retry of a commit that has crossed | A standby refuses every commit to a mirrored group | The retry is the same request as a new commit on the standby, which must be refused |

No fix was built for any of them. The finder also saw that a share group without offsets or members does not cross.

## Test

`cases/groups/misleading_answers.py` is expected to fail for the three.
