# Links of 140,000 partitions

## The problem

A promotion stores every cut in one batch of the metadata log, of 6 MiB. With their starts they take up to 62 characters a partition, so a link ended at 90,000.

## Options

| Option | Finding |
|---|---|
| Slices that are stored ahead, as for a long report | More commits in the pause, and the recovery point would need the same |
| CBOR in Base64 | By counting, 45 characters a partition, and so about 124,000 |
| A packed form of the cuts' own | Smaller, but one more format, and only for the cuts |
| **Deflate any attachment that would not fit** (`core.store.Deflated`) | Chosen. With random offsets of 13 digits and random epochs, 150,000 took 5.9 million characters of the 5.6 that there is room for. So the limit is 140,000 |

Nothing that a link of 0.5.1's size stores is deflated, so a flip need not know the other nodes' release, which it may not after a restart.
A link grows beyond 90,000 only once the driver has stored `deflates`, since the controller does not know what the other cluster speaks.

## What grows

One switchover of an idle link of 40,000 partitions with one replica, on 2 x 4 brokers 60 ms apart, at a load of about 65. Each broker led 10,000, four times its share of 120,000 at 2 x 48. It opened after 6.7 s.

| Step | ms | Grows with |
|---|---|---|
| The check | 730 | A broker's partitions |
| Fence and final point | 1,400 | The same |
| The point crosses, is proven and stored | 1,800 | The link's, in the drivers and the controller |
| The handover, and its news | 660 | |
| The cut | 1,690 | A broker's |
| The opening | 400 | The link's |

A profile of both drivers showed no one cause. Much of the standby's was scans that run all the time: `EarlySyncs` 14%, the doubt for each heartbeat 7%, `LostStarts` 6% and the beats 6%. Nothing was made quicker.

## Not run

**No link has had over 40,000 partitions on this code.** Deflated values and the attachment `deflates` have run only [with lowered thresholds](breaking-the-tails.md). The target, a flip that takes at most twice as long, is probably missed.
`system-tests/by-hand/flips_at_size.py` is meant for that, with `PARTITIONS=120000 BROKERS=8`, and has not run in this form.
