# A second reader of 0.6.0's fixes of losses

A model that wrote none of the code read the fixes up to b0134a27, and tried to break that build on processes. It found no loss, torn commit, duplicate or second writer.
It found [producers that stand](bugs/librdkafka-stands-after-a-healed-isolation.md), and [a standby that awaits a deleted link](bugs/standby-awaits-a-deleted-link.md).

## The set-up

One sandbox served every trial: 2 x 3 combined brokers with one controller a side, 60 ms apart, and a default link with `--keep-transactions`. The machine's load was 100 to 230.

16 Java and 6 librdkafka producers ran throughout, of which 12 and 4 had kept IDs. Each transaction wrote six partitions and an offset, and one in five was aborted on purpose. Some stayed open for 1.5 s.
The record of their answers was checked against a read-committed reading of the writer: each commit has six parts, and nothing else has any. After each slow or failed transaction, the group's offset was compared with the last visible commit.

At the end there were 20,207 commits and 458 compared offsets, and none was wrong. The last 5 commits could not yet be judged. The checker was not itself tested against a planted fault.

## What held

Each row ran once. All 11 failovers that went ahead were lossless.

| Trial | Result |
|---|---|
| The writer is isolated and killed, and a standby's broker is killed before the failover | No kept ID saw an error |
| The new writer is frozen 0, 0.3 and 0.7 s after a switchover's opening, and the old one fails over | Whole |
| The same 0.1 s after `switchover --abort-open-transactions` | Whole. Four kept IDs had to abort |
| Half of the transaction coordinators die as the promotion begins, and the patterns are altered before they return | Whole, and no kept ID saw an error. Most producers waited until the broker was back. The first report listed no aborted or kept transaction |
| Half of the standby's transaction coordinators are offline before the failover | Refused without `--accept-loss` |
| The new writer's only controller is killed 3 s after the failover | Nothing commits until it is back. Whole |
| Idempotent librdkafka producers through that failover, and a switchover back 145 s after the isolation | 21,872 records on the direct listener and 30,615 on following ones, each stored once |
| A line of 1 MB/s is filled in the transactions' partitions, a writer's broker is killed, and a failover follows | Commits went on under `zero-loss`. Whole |
| Kafka elects uncleanly as it fences a killed leader | The partitions took writes, `check` passed, and the copies were equal. 1,359 records were lost, as the topic allowed, and their librdkafka producers died of it |
| A lost writer is replaced under its own ID. After two switchovers its old disks return, reaching only the witness and clients | It took no write. Once healed it showed `replaced`, and could not rejoin |
| That cluster is taken back | Refused without `--vouch-peer-dead`. With it, it rejoined and took a failover, and `verify` passed |
| A standby with a new ID gets one of two links | It is not promotable |
| The other link is deleted on the writer | The remaining link goes on writing |

## By reading only

- An open transaction of a kept ID goes on if its topics are in the link, whoever's offsets it holds (`KeptTransactions#goesOn`). If `link alter` has dropped its input or group meanwhile, it may commit without those offsets. A switchover refuses that state.
- `OutcomeSearch#attempt` calls the outcomes complete if no leader names an open part, although a coordinator is late. A kept transaction of offsets alone is then not listed, and its further offsets may wait until it ends.
- Nothing looked wrong in the witness's seal, the former leader's word, the timed-out deletions, or the fixes of restores, permissions and share groups. That reading was quick.

## Not run

- A failback within seconds, and Java's idempotent producers on a direct listener.
- A former leader's word on first batches, but for what the elections above brought about.
- The old and the new standby alive at once, two links given in either order, and any pair with 0.5.1.
- A backup that meets the seal of a deleted link, and the fixes of restores, permissions and share groups.
- Kept transactions with a late group coordinator, a lossy failover, an unclean election in their own partitions, or a timeout after their producer's death.

## A wrong guess

A partition of the standby's `__transaction_state` stayed without a leader after its only replica returned. The metadata log showed Kafka's own doing: a reassignment to one replica had left the two removed ones as eligible leaders.
