# A replaced standby that returns acknowledges for its successor

IDs: steward-3
State: fixed for replacements under protocol 7
Found by: a model testing restores and link changes, and one that tried 0.5.1 as a payments platform would

## How it showed

A standby that was down was replaced by a cluster with the same ID. The old one came back and followed again. The new one stalled, and the writer died. The failover was called lossless, and lacked 100 of 120 acknowledged records.

An old writer that had been replaced was told to rejoin, did so, and said `READY` and `zero-loss` beside the real standby.

## Cause

A cluster knew the other only by its ID, and only as the caller. 0.5.1 put the sender's ID in receipts, and asked for the operator's word if a namesake had new addresses. That left a namesake behind the old addresses, and every word but receipts:
leases, news, confirmations of topics and permissions, comparisons of logs. The old cluster also copied the writer's settings, and with them the witness's new seat, where its introduction counted for its successor.

## Fix

Each cluster stores when it took another's place in the link, and the same of the other cluster (`Tenure`). Every call between them carries both numbers in its envelope, and `CallServer` refuses it if either side's tenure has ended. So the rule is written once, and a new call is covered by default.
The old cluster hears the refusal, stores that it is deposed or unarmed and paused, and shows `replaced`.

| Choice | Rejected | Why |
|---|---|---|
| The check is in the envelope | A field in receipts, as this file proposed | Some 70 places call the other cluster, and a lease is granted in an answer, not in a call |
| Two numbers, one for each side | One number that both must match | A writer restored from before the replacement would be taken for the replaced one, and never hear that it is deposed |
| The writer's clock, and at least one more than before | The revision | A restored writer gives the same revision twice |
| A backup from before the replacement needs `replace-standby --vouch-peer-dead` | Taking it back by itself | Nothing tells it from the old machines |
| The writer stores the new tenure, and then sends it once | Sending it with the offer, which is repeated | A repeat could reach a second namesake, and both would count |
| An old cluster that has since been promoted on the operator's word is heard | Refusing it too | The writer was vouched dead, and must learn that it is deposed |

The simulation starts the old machines again, as a third cluster with real drivers that any call may reach (`Namesakes`). Without tenures it breaks `REPLACED_COUNTS_FOR_NOTHING`.

Seed 5483 then found a word that passes no broker. The old cluster made its old seat at the witness again, and introduced itself there. A backup of the writer from before the replacement later got leases on that introduction, with no stamp to stop it.
Now a seat takes no introduction and grants nothing while a later one of its link is in use. Barring it for good was rejected, since two restored clusters rightly go back to an earlier seat.

Two mistakes showed only on real processes, or in reading for them:

- A writer that is handing over dials its receipts ahead under a link state that it makes up. That had no tenure, and would have been refused.
- Taking a cluster back first asked whether its successor was dead by the rule of `--vouch-peer-dead`. That rule takes any other ID with the link for a sign that this cluster is a backup, and refused. It now asks only whether the successor answers.

The simulation found one more, under another change's messages. The new writer was restored from before the replacement, so nobody wrote, and the survivor's `--vouch-peer-dead` was refused because that backup answered. Now a replaced cluster's answer counts as silence.

## Two links

`replace-standby` refused a link whose generation was below the band of the new cluster's transaction log, which the first link had just raised. That band only spares a new link a reload of the coordinators. The check now goes by the link's topics alone.

A cluster with some of its links is closed to applications, yet it said `READY`, failed over, and served nobody. Now it shows `links-missing`, and every flip to it is refused until it has them all or `twinlog open` has given them up.
Opening it at the failover was rejected: it would take writes for the missing links' topics, unfenced.

## Test

`ReplacedStandbyTest`, the weakening `NAMESAKE_COUNTS`, `cases/links/replaced_standby_returns.py` and `cases/links/region_with_two_links.py`.

## Left

- A replacement during which a node of either cluster ran 0.5.1 gives no tenure, since that node would drop it.
- Old machines that still run 0.5.1 have their receipts and news refused, but not their other calls. They check nothing themselves, so where the addresses lead to them they grant leases and learn the new seat.
- If the old cluster is promoted on the operator's word and the writer rejoins it, the successor counts again.
- While an old standby with another ID answers at its successor's addresses, `continue-alone` and `link delete` on the writer are refused with the words for a backup. Stopping it ends that. Found by reading.
- Kafka's own fetches carry no tenure. Nothing is concluded from them.

## Cost

About 60 bytes a link in each call between the clusters.
