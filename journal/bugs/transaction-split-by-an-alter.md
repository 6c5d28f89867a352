# A transaction that was open across `link alter` and a switchover committed in part

IDs: hist3-2, bflip3-3
State: fixed
Found by: a model checking its record of clients' requests against the promises

## How it showed

`link alter` took its group out of the link, and the link was switched over. The commit succeeded with its results and without its offsets, which stayed open on the old writer for good.
With one of its topics taken out, and added again after the switchover, the commit succeeded without that topic's records.

## Cause

It crossed as an open transaction because a part was the link's, and the new writer took that part for the whole. The old writer's rejoin sent markers for records outside the link, but not for offsets.

## Fix

A switchover is refused while a transaction is only partly in the link, by its topics or its offsets (`SplitTransactions`). Each coordinator looks again before the final point. At first it trusted
an earlier look, but a transaction that was wholly outside the link at a dry run could still write a linked topic.
After `--abort-open-transactions` or a failover, the rejoin ends such a transaction's offsets too.

To abort it unasked would have fenced its producer, which can abort and go on.

## Test

`cases/links/split_transaction.py`.

## Cost

A link that leaves out any topic or group asks its writer's brokers once more before the pause, for at most a second, and in the pause whose offsets each open transaction holds. Its rejoin needs the coordinators of the offsets that its open transactions hold.
