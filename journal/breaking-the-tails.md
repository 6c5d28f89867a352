# A second look at the cures for a flip's tails

A model that wrote none of it read [the five cures](tails-of-a-flip.md), [the wider links](wider-links.md) and [the hot logs](hot-logs-and-slow-followers.md) beside Kafka's source. The machine was nearly full, so only the best suspicions were staged, once each, on Kafka 4.4.

## Staged

| Suspicion | Outcome |
|---|---|
| The mark opens the groups before their offsets are replicated | **A wrong answer,** [fixed](bugs/offsets-from-before-the-settlement.md) |
| Kafka rejects a group in mid-settlement | The fallback ran, and **the rejected group then showed no offsets.** [Fixed since](bugs/rejected-group-shows-no-offsets.md) |
| The note `deflates`, and deflated state | With both thresholds lowered, a link was refused growth, got the note and grew. It then switched over, restarted and failed over (`links/deflated_state.py`) |

## By reading only

| Suspicion | Finding |
|---|---|
| An election in mid-settlement | Kafka fails a batch's writes before it runs the next, and a new load is refused. So the mark still comes last |
| A loss of power around a roll | `QuickSync` covers the same segments and folder as Kafka's `flush`, and each index that has changed. Like that, it skips a segment that rolls exactly at the recovery point, and may count as synced what was truncated and written again meanwhile |
| A kept write passes a fence, or loses its verification | The fence is in the append. The last transaction's marker leaves the next one's guard alone under version 2 |
| The refusal at a handover makes duplicates | It is "not the leader", before any append, so the batch keeps its numbers |
| A large quarantine under commits | Its appends of 1 MiB, each synced, share the coordinators' fetcher. So a rejoin slows the commits of another link that this cluster writes. With one fetcher 0.5.1 did too; with several it hit only some. Not timed |
| `num.replica.fetchers` changes | Kafka keeps fetcher -1 and gives it its partitions again. `groups/coordinators_own_fetcher.py` has that |
| `link alter` passes 90,000 during an upgrade | It has the same check as `link create`. But `check` then warns by the higher limit, so a refusal can come unannounced |
| Hot logs, and a bypass in a rejoin | Nothing found |

## Second reading of changed tests

| Test | Verdict |
|---|---|
| `LinkSizeTest` | Stricter. Its numbers are as long as before and now random, a point's piece is new, and staying plain at 90,000 is the old bound. As before, it has no aborted producers |
| `LinkStoreIT` | It failed, since its 9 MiB of one letter now deflate and fit. They are random now, and refused as before |
| `ZeroedAnswers` | As strict. Only the fetcher's ID is wider, and each excuse still needs a truncation of its own |
| The light groups' own connections | No check is weaker: a refusal is still recorded, and the gap is now judged too. Brokers get more connections and commits. **But a light group no longer queues behind the others, so its times cannot be compared with earlier runs'** |

## Not run

- `system-tests/by-hand/flips_at_size.py`, at any size. So no value of millions of characters has crossed a call or entered a metadata log.
- `system-tests/by-hand/few_retries.py`, which is written. **By reading, the refusal at a handover fails the sends of a Java producer with `retries=3` once a promotion takes 0.7 s,** where they used to wait. The refusal still has no test.
- Kafka 4.3, an election in mid-settlement, a loss of power under the new syncs, and a large quarantine.
