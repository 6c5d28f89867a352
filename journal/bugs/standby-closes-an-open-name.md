# `check` passed although a flip would close an open topic

IDs: none
State: fixed
Found by: a model testing permissions, as a lead; staged by the model that fixed it

## How it showed

With `allow.everyone.if.no.acl.found=true`, a linked topic had no ACL on the writer, and on the standby a grant for the link's login. Applications could read it on the writer alone, and `check` named nothing.

## Cause

Kafka closes a name that has any ACL. [Placeholders](closed-by-an-acl-that-stays.md) carry that from the writer, but nothing looked the other way.

## Fix

`check` fails with `standby-closes`. A placeholder from the standby would have locked the applications out at once, and the standby's ACL is the operator's to delete.

## Test

`cases/permissions/wide_grants_and_own_topics.py`, which fails without it, and `PlaceholdersTest`.

## Cost

Patterns are compared, not topics. So a wildcard on the standby alone fails `check` even if the writer has closed each of today's topics by name. Transactional IDs are not compared, since the standby's own cannot be told from the link's.
