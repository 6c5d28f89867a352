# Dropping the peers before 0.5.1

Forty tests of the protocol's version and 25 handlers of `Unsupported` served releases from which no rolling upgrade was documented any more. Several took an unserved call for done, which is wrong for any new call.
`ProtocolVersion.OLDEST` is now 6. A node among older ones stops and names them, and a connection to one is refused at its greeting. A witness that is too old still grants leases, and no flip uses it.

About 1,150 lines went. Every reader of stored data stays, so a pair that is upgraded while stopped still opens.

| Kept | Why |
|---|---|
| Constant fields such as `ReadLinks.explained`, `DescribeSources.compares` and `Judged.doubts` | 0.5.1 reads them |
| Null checks of fields that every peer now sends | They are a word each, and many of those types are stored too |
| Knowing `Unsupported` by its words | A witness before 0.5.0 sends no code, and would count as silent rather than too old |
| The wait of `link create` to hear everybody's version | It is where an old witness is refused |

Version 0 also means "not heard yet". A driver that had restarted while the witness was down therefore went without the early proof, the brake and the return to holding. It now has all three.

## What I had not foreseen

Three weakenings of the protocol's simulation were no longer caught in 20,000 seeds: `STALE_HELLO`, `WITNESS_SEALED_FIRST` and `WITNESS_FORGETS_GRANTS`.
All had only ever been caught in runs of protocol 4, which has no [pin](pinning-the-witness.md). With one, a restarted witness is a stranger whatever it forgets.
Their witness now keeps its boot through a restart, and each is caught again by a seed below 3,400. So the pin is a second guard for these rules.

`ProtocolTest` had held the calls of 0.3.1. It now holds the 255 of 0.5.1, read from its jars, but for the phase `DRAINING`, which is read as `FENCED`.
