# A synchronous link overdraws its throttle

State: fixed in part
Found by: a whole run of the suite, once `groups/own_groups.py` ran on a default link

## How it showed

A topic of 10 MB was added under `--throttle 50000`. It had caught up 2 s later, and not after 200. Staged alone, 8.3 MB crossed in about 12 s. On an asynchronous link the same case finds its copy unfinished.

## Cause

A synchronous link keeps many fetches in flight, each for 1 MB or more, and the throttle parks a copy only once their answers have come.

## Fix

A copy that is behind asks for an eighth of the limit in each answer, or 256 KiB, plus what its source has grown by. The answers under way still overdraw a low limit, and the copy then waits that off: 2.9 MB crossed at first, not 8.3 or all 10.

## Test

`cases/links/throttle_is_overdrawn.py`. It fails above 5 MB, and ends as an expected failure above 1 MB.

## Left

A smaller answer than 256 KiB would help only with small batches, since each answer has a whole one. Fewer requests under way would delay the receipts of every other copy on that connection.
The cure is a connection of its own for a throttled backlog, with one request at a time. None of the three was built.

By reading, that cure is not small. A copy starts on the shared connection, and the overdraft is asked for before `Feeds` can move it, so its first place must change too.
One request at a time also carries at most one answer a round trip, about 16 MB/s at 60 ms. That would limit a backlog's new records, which the throttle has promised not to do, so the number of requests would have to follow each copy's growth.
The harm is one burst of a few MB, so the path of every copy was left alone.
