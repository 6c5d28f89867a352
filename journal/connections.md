# Twinlog's own connections

## The problem

Twinlog's calls and its feed use Kafka's `Selector` and channel builders, but not `NetworkClient`, which allows one
connection a broker while Kafka serves one request of a connection at a time. So they lacked what `NetworkClient` adds. Release 0.2.1 showed it:

| Set-up | 0.2.1 |
|---|---|
| A NAT forgets idle connections; switch over | Writes stopped for 18.3 s |
| `connections.max.reauth.ms=5000` | The mirror stalled for 10 s at three of some 20 logins |
| OAuth, with the writer down | 311 tokens fetched in 20 s; commands failed for lack of jose4j |
| The writer's brokers move, and the standby restarts | Mirroring stopped |
| A silent bootstrap address; slow reverse DNS at the witness | Read in the code: a whole deadline spent; new connections fail |

## Idle connections

Options: TCP keep-alive (Kafka sets it, but the kernel's default is two hours, and Java 17 cannot change it on a socket that `Selector`
makes); close what is idle (a secured connection then costs eight round trips inside a flip's pause); ping.

Chosen: a pooled connection that has been silent for 15 s is never lent, and a broker pings up to four for each endpoint. A ping waits
for no answer: whoever next polls the connection drops it. A blocking ping would have needed a thread for each of 96 endpoints, or 11 s for a round at 60 ms.
Behind a NAT that forgets after 20 s, six switchovers each had a write gap of 0.3 s, the same as without it, and the NAT swallowed no request.

## Logging in again

The first guess was the one in the fault list: `Selector` releases answers that arrived during a login one for each event on the socket. That is
true, and they are now drained at once. **It was not the cause:** the same run still stalled three times for 10.4 s.

The cause is in `Selector.poll`. With TLS, the answer to the login can sit in the channel's buffer behind a fetch's answer. `poll` skips its wait only if the last
call "made read progress", and reads by the authenticator do not count. Kafka's own clients were thought to lose only milliseconds, but [a producer seems to stall too](overlapping-requests.md#a-stall-at-a-new-login). Twinlog waited out its whole
timeout. It now waits a millisecond at most while a login has bytes buffered. With a login every 3 s, two minutes then passed with no stall.
Running the mirror through logins passed three times without this fix. `ConnectionsIT` now has a proxy deliver both answers in one packet.

## Dialling

One routine, `Dials.first`, serves both the addresses of a name and the brokers of a cluster. It starts the next candidate when one fails, and doubles the number under
way every 500 ms. A fixed stagger would try eight of 48 silent brokers in 4 s; doubling reaches the last after 2.5 s. Dialling all at once would cost a dead region's 48 sockets for
each lease request. It uses threads rather than one selector, since a name's look-up and an OAuth login both block. A broker wins only by answering `ApiVersions`, since proxies accept for the dead.

## Logins

Kafka shares a login among the channel builders that are open, and forgets it with the last. One builder for all connections would not pick up rotated key stores, and is not made for several
threads. So the builder that closed last stays open until the next one closes. With the writer down, a broker fetched 0 tokens in 20 s.

## Addresses

Each broker lists the other cluster's registered brokers every 10 s, and the driver stores the list with the link when it changes. Fenced brokers are included, or a rolling restart
would write to the metadata log at each step, and a cluster with one live broker would be remembered as one address. Listing used to be done inside a call, and cost one call in each 30 s a round trip.

An address that led to the wrong cluster stayed the preferred one for good, since its refusal counted as an answer. Only the readiness check's own listing moved it on, by accident:
with that gone, a switchover ran out of time. Such a refusal now moves on to the next address.

## The witness

The JDK's `HttpsServer` calls `getHostName` on each caller, and has no setting against it. Pointing the JVM at an empty hosts file would also stop it from resolving its own address. It now listens with Apache HttpCore.
`ConnectionsIT` gives it a table of hosts that never answers.

**The first version was wrong, and every local test passed.** It used HttpCore's blocking server, which I took to start a thread for each connection. It ran 15. With 2 x 48 brokers
about 900 connections were open, so most waited: `check` said that the witness did not answer, and brokers kept their leases only because the standby granted them. A failover would have been refused.
The asynchronous server holds no thread for a connection. On the same one-core machine it took 12% of the core with 996 connections, and `check` passed. A test now holds 400 connections open.
