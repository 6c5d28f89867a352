# `close()` waits for a socket that a silent standby holds

State: open
Found by: the model that built the calling of clients; compared by another

## How it showed

One broker a side. Clients were closed 2.5 s after the standby went silent, and watched for 12 s.

| `close()` of | Called | With `enable.metrics.push=false`, and so not called |
|---|---|---|
| An idempotent and a transactional producer | Had not ended | 10 and 4 ms |
| A consumer with `group.protocol=consumer` | Had not ended | 0.2 s |
| A classic consumer | 0.2 s | 0.2 s |

It ends 30 s after the silence began. Behind a cut line it takes 6 to 8 s.
By reading, it takes up to five minutes if clients reach a standby that hears neither the writer nor the witness.

## Cause

Java's producer waits for every request in flight, and a held greeting is one. Only the keeper's answer or the request's timeout ends it.
A keeper that hears nobody cannot tell a closing client from one whose region has died, and keeps it for the failover.

## Why it is open

The writer cannot close a socket that it does not list, and a closing producer asks for no metadata. A shorter patience of the keeper would lose the clients of a late failover.
No record is at stake, since the producer has sent everything by then. `close(Duration)` bounds it.

## Test

None in the suite. `CalledClientsTimes -Dscenes=cut:silent-standby` prints the times.
