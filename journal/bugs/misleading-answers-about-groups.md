# Three answers about groups misled, though nothing was lost

IDs: route-2's third, the rest of route-1, and a lead
State: two are fixed in part, and one is open
Found by: a model testing clients and connectors, and one reading the code

## How it showed

| Answer | Cause | Fix | Left |
|---|---|---|---|
| The retry of a consumer group's deletion got `GROUP_ID_NOT_FOUND` | The first try took effect, and its answer was withdrawn | The coordinator's broker remembers such a deletion for two minutes (`RetriedDeletions`) | A retry that reaches another broker, or follows a flip |
| A running share group was described as empty after a flip | Its members join again | The description is put off until one has, for at most three heartbeats | A slower member, and the state in a list of groups |
| An old writer's direct listener gives `POLICY_VIOLATION` for the retry of a commit that has crossed | A standby refuses every commit to a mirrored group | None: the retry is the same request as a new commit on the standby, which must be refused | All of it |

Share groups have a stored note for the first. It goes before the answer is held, so it would not have helped. A description that waited for a whole session was rejected, since the members may have died.

The finder also saw that a share group without offsets or members does not cross.

## Test

`cases/groups/misleading_answers.py` requires the two fixes, and is expected to fail for what is left, but for a slower member.

## Cost

After a flip, the description of a share group whose members have died takes up to 15 s.
