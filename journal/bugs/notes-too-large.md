# A note on many partitions did not fit the metadata log

IDs: logs3-2
State: fixed
Found by: a model reading the notes on elections

## How it showed

By its size alone; it was not staged on real brokers. A note for an absent replica lists every leader epoch of each log, and a compacted log keeps all of its epochs. For 12,000 logs
with 20 each it is over the 6 MiB that the controller takes in one commit. A broker would have tried again for ever, and with it the cut, the rejoin or the truncation that needs the note.
The notes on unclean elections had the same fault, and up to 1,000 of any size stayed for a generation.

## Cause

Each step stored all of its notes in one commit.

## Fix

`Attachments` splits a long note by partitions, and stores many in several commits. An election's note has a log's last four epochs, and those of the newest 30,000 logs stay.

## Test

`LargeNotesTest`.

## Cost

None below those sizes. In 0.5.0, records that a forgotten election had discarded were not quarantined once their offsets were deleted (0.5.0 K195). Now, while the notes are at their limit, a copy that only a note could judge goes to quarantine whole if its log has had such an election. `ElectedLineagesTest` has the rule, and fails without it.
