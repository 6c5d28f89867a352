# A cut-over fenced a group that also read a topic that stayed

IDs: 0.5.0 field-4
State: fixed
Found by: a model testing migrations

## How it showed

With the manual's privileges, the source refused such a group for good.

## Cause

Kafka leaves offsets for hidden topics out of its answer, which was taken as whole.

## Fix

Before the fence, the login asks for one topic name of each kind that the source's ACLs tell apart. If any is refused, so is the cut-over; with `--producers-stopped` it fences no group. Demanding a grant on `*` would be simpler, but misses a denial, and closes every open topic where `allow.everyone.if.no.acl.found` is on.

## Test

`cases/migration/hidden_from_the_login.py`. Its check for this fails on 0.5.0 when it is run by itself.

## Cost

The cut-over needs Describe on every topic.
