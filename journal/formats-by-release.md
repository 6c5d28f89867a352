# Which release added each stored key

[The page of formats](../docs/contributing/formats.md) said "from 0.x" 89 times, which hid what is stored today. Only two things still follow from those notes.
A reader must do without whatever an earlier release did not write, and a rolling upgrade meets only the last release, whose gaps that page marks. The dates are kept here, for whoever opens old data.

| Release | In the metadata log | In topics | In files |
|---|---|---|---|
| After 0.1.0 | The epoch in `refill.*` | A group mark's `version`; the marks `0xA8`, and after 0.2.0 `0xA9` and bit 51 | |
| 0.3.0 | A report's `loss_window`, `safe-offsets`, `below_epoch`, `stamp`, `held`, a refill's `replaced`, `inherited`, `names`, `leaves-deposed`, `unsettled`, `serving`, `fenced_term`, the settings' `failover`, `closed`'s `former`. `access` is no longer written | An index entry's `transactions`, batches in pieces, `held/...`, `deleted/...`, share groups' start offsets, `0xAA` | |
| 0.3.1 | The state's `whole`, `hold` and `claim`, `takes_back`, the cuts' `taken_back` and `starts`, `opened`, `safe-offsets.marked`, `power-loss`, `dropped`, `elected`, `unseen`, the previous generation's stamp, `held`'s `same`, `gapless`, `rewinds`, `lost-marks`, `accepted`, `unclean`, `topics-sorted`, `refused-change`, `uncompared`, `unjoined`, `shared`, `witnesses`, deleted links in `ignored`, `settled`, `retired`, `promoted`, a permission's eras and `lifted` | A replay's `generation`, `lowest_from` and `topic_id`; the notes of producers' `sees_power_failures`, epoch -1, former IDs and `partial`; `flush.messages=1`; a kept copy's `marks`; groups' notes, and a mark's `patterns` and `close_after`; bit 52, which 0.3.0 takes for a lost commit; `0xAB` | `.size-BYTES`, `twinlog-boot`, `-unsynced`, `-pulse` and `-ends` |
| 0.5.0 | `mode`, `degrade_after_ms`, `protection`, `pin`, `awaited`, an order's `lossless` and `doubt`, `shrunk`, `standing`, `deleted-early`, the settings' `earlier` and `earlier_groups`, `migration`, `old-producer-ids`, refused changes, `passed`, `settled`'s `aborted`, `aborts_open`, `handed_over`, `unjudged`, `outcomes`, `short-shadow`, `stale-shadows`, `renewed` | `testimony/...`, a kept copy's `own`, the notes `unproven` and `deleting`, bit 53, a rehearsal's report | `twinlog-run`, `-doubt` and `-tail`; a rehearsal's folders |
| 0.5.1 | `shrunk` for a log below its cut, `holders`, `chosen_with`, `crossed`, `restored`, `dropped-markers`, `deleting`, `start`, `first-copy`, `unsent`, `adopted-acls`, `copied-groups`, `forfeited`. A migration's `lifted`, `unsettled`, `codecs`, `strays`, `offsets` and `lifting_may_come`, which 0.5.0 drops | `aborted/...`; a kept copy's `provisional`, `alive_ms` and `apart`; the notes `delivered`, `inherited`, `patterns`, `selection`, `refused`, `expected`, `quick` and `predates`; `0xAA`'s tags 0 and 2, and that mark on an ended transaction | `twinlog-copied`, `-failed-RUN` and `-started` |
| 0.6.0 | `keep_transactions`, `kept-ids`, the outcomes' `kept`, `own_since`, `peer_since`, `level-starts`, `withheld`, `owed-restore`, `new-producers`, a permission's `own`, `transactional_ids`, `ordered`, `entering`, `bases`, `transfer`, `moves`, `bypasses`, `share-places`, `deflates` and deflated values | A kept copy's `era`, the note `neighbour`, a rehearsal's `neighbours` | |

Unless the table says otherwise, an earlier release ignores what it does not know.
