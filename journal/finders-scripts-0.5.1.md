# The finders' 81 scripts on the fixed code

Models showed 81 bugs of 0.5.0, each with a script of its own. The fixes got tests in this repository, and the scripts had never all run again. They are kept outside it, with the list of finds.

## How they ran

All ran against the build of 7c1f059c, on a machine of 32 cores with a load of up to 360. From the root of a built checkout:

```sh
eval "$(SCRIPTS/jars)"
RELEASE=/path/to/release BASE_PORT=24400 .tools/python/bin/python SCRIPTS/NAME.py
```

Each ran unchanged first.

## The result

| Scripts | Outcome |
|---|---|
| 74 | Passed unchanged, at every run |
| 2 | Missed their trigger once, and passed unchanged at the second run |
| 3 | Failed unchanged, and passed with `link.id=none` |
| 1 | Rejects a right outcome |
| 1 | **Still fails,** in 3 of 5 runs |

| Script | Unchanged | Why | Then |
|---|---|---|---|
| `librdkafka_leaves_an_isolated_writer` | 1 of 100 producers stood still | [The bug's remainder](bugs/librdkafka-stays-after-an-isolation.md) | |
| `never_degrades_at_link_alter` | Inconclusive | Its `link alter` is now refused, since it would let the writer go on alone | `cases/links/never_means_never.py` requires that refusal. It also requires that no write is acknowledged behind a line that is cut just after an accepted change |
| `mass_revocation`, `rehearsal_keeps_lifted_denial` | Inconclusive: `check` never passed | They make their own link, and `check` now needs `link.id` | Passed |
| `removed_controller` | Its last `check` failed with `link-id-unset` | The same | Passed |
| `preferred_election_empties_standby` | Inconclusive | Kafka elected a leader before the order | Passed |
| `refused_write_is_stored` | Inconclusive | No record crossed without its answer | Passed |

The adapted copies differ in one thing: after `sandbox up`, `pair` in `lib.py` appends `link.id=none` to each node's `twinlog.properties`.

Six are races, and ran five times each. Besides the one that fails, all passed five times: `mass_revocation` in its adapted form, `restored_topic_lost_losslessly`, `restored_topic_skips_share_group`, `switchover_tears_unlinked_commit` and `woken_broker_reports_a_recopy`.

## A second run

Twenty-one ran again on the build of 3d156969: the twenty about permissions, migration, `link apply` and the webhook's TLS, once each, and `librdkafka_leaves_an_isolated_writer` five times.
All passed, `mass_revocation` and `rehearsal_keeps_lifted_denial` in their adapted forms. Three passed because the cut-over was refused.

## What a pass does not show

Several scripts accept a refusal. Both `half_deleted_topic` scripts, `restored_topic_lost_losslessly` and the two about refused permissions and settings passed because the failover asked for `--accept-loss`.
The scripts' other forms and controls were not run. The other sixty did not run on the fixes that came after 7c1f059c.
