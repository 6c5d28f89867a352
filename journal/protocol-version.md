# Agreeing on a protocol version

Release 0.1.0 put a version byte on every call, and refused any other. So the first incompatible change would have split a
cluster in the middle of its rolling restart, when a failover must still work. Release 0.1.0 was also already out, and
could not be taught a handshake.

| Option | Why not, or why |
|---|---|
| A version for each call, negotiated on each connection, as Kafka does | 74 calls would each need a range. It also answers the wrong question: most steps go to every broker, so what matters is whether all of them know one |
| A version in every envelope and reply | The first design. A broker would learn a peer's version only from the broker that it happened to call, and 0.1.0 sends none anyway |
| Refuse flips until the upgrade is done | Simple, but a rolling restart of 96 brokers takes hours, with no failover |
| One number for a cluster, as a Kafka feature level; one call that asks the other cluster or the witness for theirs | Chosen |

The feature `twinlog.version` already kept nodes without the agent out. Each node now advertises the range that it speaks,
and the controller raises the level at the first commit after the last registration allows it. Kafka then refuses an
older node, with no code of ours. A version that only rises can be cached for good, so a finished upgrade costs no calls.
Release 0.1.0 answers the question with "does not serve", and that refusal means version 1.

Kafka leaves raising a level to the operator, which keeps a way back. Here it rises by itself: a step that can be
forgotten would leave fixes switched off with nothing broken to show it. The way back stays open until the last node.

Fields are the common case, and need no version: a reader ignores those that it does not know, and an absent one must
mean the old behaviour. `ProtocolTest` holds the shape of every call of 0.1.0, taken from the released jar, and fails if a
call, a field or a constant goes. It cannot see a change of meaning, or of a hand-packed field; only a real upgrade does.

## The real upgrade

`system-tests/by-hand/pair upgrade` runs on a secured 2 x 3 pair under the drill's load and checker. It has five switchovers
and three failovers, each with its rejoin: to a cluster on 0.1.0, to a half-upgraded one, and from that one, which returns
upgraded. An 0.1.0 broker that was started after an upgrade was refused with `UNSUPPORTED_VERSION`.

The first script passed three runs of five:

| Failure | Cause | Now |
|---|---|---|
| The rejoin of the cluster on 0.1.0 never ended | It had the log lines of that release's [stalled coordinator](coordinator-loads.md), which 0.2.0 mends | The manual says to upgrade an old writer before its rejoin, and the script does so |
| The progress rule | The load ran for a fixed time, and ended before the last switchover | The load ends when the steps are done |

That change also left only standbys to be restarted, which a review noticed; one broker is now upgraded while its cluster writes. Two runs before that and
one after kept every promise. The third had a commit wait of 30 s, which we did not trace. In the last failover of the first two, about 50 s after the one before,
three or four of ten transactional producers got no metadata for 13 to 30 s, and the slowest moved only once the dead region was back.
They had last had it just after the earlier failover, from the half-upgraded cluster. A broker on 0.1.0 then lists none of the other
cluster's, where 0.2.0 lists one. That fits, but the runs do not record which broker had answered.
