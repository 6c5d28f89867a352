# A lossless failover just after `restore-topic` loses the topic

IDs: platform-1, ops-6
State: fixed
Found by: two models, which tested the platform's features and the operator's tools

## How it showed

The writer died while a restored topic was being copied. The failover said `lossless: true` and kept 20,990 of 400,000 records, and `lost` said 0.

## Cause

A full topic entered the link like a new, empty one, and the standby stayed level.

## Fix

`core.flip.Admitting` raises the writer's term, and waits until the standby has stored that it is not level. The writer stays `RETURNING` until the topic has entered, and the controller takes it only in that state of the link.
The standby then levels as after any degraded period. A writer that is degraded needs only its degraded lease.

| Rejected, by reasoning | Why |
|---|---|
| Hold the command's answer | The records were acknowledged long ago |
| Degrade the link | It breaks `--degrade-after never` |
| Only raise the term | The witness has granted no degraded lease, so a standby that has not heard would still fail over without the flag |

A review expected levelling to pass too early, since a restored log's high watermark starts near 0. It goes by the local mark, which is unknown until it has reached the log's end.

## Cost

Until the topic has been copied, a failover needs `--accept-loss`. A link that never degrades refuses the restore while its standby is away.

## Test

`cases/links/restored_topic_is_not_level.py`: on 0.5.0 a lossless failover keeps 0 of 4,000 records. `AdmittingTest` has the simulated stories, and a weakened form.
