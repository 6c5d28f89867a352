# Moving one application

This is the manual's page for when the commands are on. [Until then](breaking-moves.md) they need `internal.moves=true` in the `twinlog.properties` of each broker of the writer.

`link split` gives an application a link of its own, which can then flip alone or have another mode. `link move` takes names from one link to another, and `link merge` joins two links again.
No client restarts, nothing is copied again, and a failover at any moment is whole. The names' writes and commits pause for a second or two, and their new transactions until the open ones have ended.

## Moving it to the other region

Here `east` writes the link `main`. Clients use a [following listener](../docs/clients.md), and must reach both regions.

1. See what would move. Name the application's topics, groups and transactional IDs. Those of Kafka Streams, with its internal topics, begin with its `application.id`.

   ```sh
   twinlog link split --bootstrap-server "$EAST" --link main --into cards \
       --topics 'cards.*' --groups 'cards-.*' --transactional-ids 'cards-.*' --dry-run
   ```

   It lists the transactions and share groups that would span both links, which [cannot work](../docs/links.md#one-listener-for-several-links). Widen or narrow the patterns until there are none.
   It knows only the transactions that have committed since the writer's brokers started, so think of rare jobs yourself. Other groups may read both links.

2. Run it without `--dry-run`. The new link has `main`'s settings and listeners, and is protected when the command returns. From now on most commands need `--link` or `--all-links`.

3. [Switch it over](../docs/runbooks.md#switchover).

   ```sh
   twinlog switchover --bootstrap-server "$WEST" --link cards
   ```

## Bringing it back

Links merge only if one cluster writes both, and they have had the same number of flips, as `link list` shows under `GENERATION`.

| You want | Switch over | Then merge on |
|---|---|---|
| Everything in `west` | `main` to `west` | `west` |
| Everything in `east` again | `cards` to `east`, and `main` there and back | `east` |

```sh
twinlog link merge --bootstrap-server "$WEST" --link cards --into main
```

The names take the mode and settings of the link that stays. The links need not merge: `cards` can also stay apart in `east`.

## Moving names between two links

```sh
twinlog link move --bootstrap-server "$EAST" --link main --to cards --topics fx --groups 'fx-.*'
```

The command rewrites both links' patterns, and prints them. Export [your file of links](../docs/links.md#links-in-a-file) again afterwards.

## When it is refused or given up

The names then stay in their link, and you can repeat the command. A split that has made its link leaves that empty, and a repeat uses it.

| Cause | What to do |
|---|---|
| A transaction or share group was seen to span the line | Change the patterns. If that use has ended, add `--drop-in-use` |
| A link is degraded, paused or being changed, or a broker of the writer, the standby or the witness is down | Wait until `check` passes for both links |
| A lossy failover in the last five minutes | Wait, since consumers may still be on their way back |
| The links differ in listeners or principals | Make them alike with `link alter` |
| No patterns can express the result, as when part of an exclusion goes back | Move all of it back, and the rest away again |
| A transaction stays open, or the standby is behind, for longer than `--timeout` (10 s) | Raise that, up to 60 s. New transactions wait as long |

If the standby is lost in the fraction of a second in which it decides, the names stay closed until it returns, and `status` shows `names-moving`.
If it is dead, `twinlog link move --vouch-peer-dead` on the writer opens them in their first link.
A standby that is restored from before a move needs `--vouch-peer-dead --all-links` to fail over, until it has heard from the writer.
