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

`system-tests/by-hand/pair upgrade` runs on a secured 2 x 3 pair under the drill's load and checker. It flips five times
with half of one cluster upgraded, three more with one cluster on each release, and once at the end. Two of the nine
commands are failovers, to the half-upgraded cluster and to the one on 0.1.0, and two are rejoins.

Its first two complete runs kept every promise. Another stopped at the rejoin of the cluster on 0.1.0, with the log lines of that
release's stalled coordinator; so the manual says to upgrade an old writer before its rejoin. One more failed the progress
rule alone: its load had been shortened to 380 s, and ended before the last switchover. An 0.1.0 broker that was started
after an upgrade was refused with `UNSUPPORTED_VERSION`.
