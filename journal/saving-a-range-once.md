# Saving a range to quarantine once

## Problem

A save writes its pieces under keys of its own, and then the index entry. That is safe against two leaders, but reading it
for the case of a full disk showed three faults:

- A save that failed was repeated from its start every 5 s, so the retries themselves could fill the disk.
- Saving a range again, as a leader with an old disk image does, replaced its entry and so forgot what had been replayed.
- A purge found only the last save's pieces. The others held the same records for good.

## Options

| Option | Why not, or why |
|---|---|
| Give every save of a range the same keys, and let compaction remove the older | The index names offsets. A second save that dies half-way would have compaction remove pieces of the first |
| Store each save's intent first | One more replicated write for every range, on the path of a failover |
| Remove the pieces that no index entry names | Deletes the last copy of records on the strength of one read of the index |
| Look in the index first, resume a failed save, and sweep after a purge | Chosen. The sweep removes only pieces that name a purged range, and runs once for many purges |

The look costs little because each broker reads only what is new in the index. That index is read up to its high watermark,
which on a new leader starts below what was acknowledged, so such a leader now answers only once it has caught up.

`StorageFaults` fills the quarantine's disks in the middle of a save, restarts the brokers, and finds no piece left after the purge.
