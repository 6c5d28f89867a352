# Authorization

Twinlog's calls and its request interceptors run before Kafka authorizes a request, so each is a place to forget the
check. Until the secured sandbox existed, no drill had run with an authorizer.

## Three levels, on ACLs that Kafka already has

Each call is registered with `Describe`, `Alter` or `ClusterAction` on the cluster, and the check is made once, where calls
are dispatched. A narrower right for the other cluster was considered: an ACL on a made-up resource for each link. It
would not remove the trust, since the writer chooses the standby's records, users and ACLs anyway. So the manual says
that the clusters trust each other fully.

`SecurityIT` finds every call record on the class path, sends each as each user with an empty body, and compares those
that get past the check with a list. A new call that is open to a monitor or an operator fails the test until it is listed.

## What a reading of every registration and interceptor found

No call had the wrong level, and the interceptors that answer or act for a client already asked the authorizer. The
faults were beside them. All were found by reading; all have a test, except what the fourth says of old IDs and sequence gaps.

| Fault | Fix |
|---|---|
| A client with `Create` on `*` could create `__twinlog_quarantine` before the first link, with a retention of 1 ms, and one with `AlterConfigs` could change it later. Creation is forwarded to the controller, so the broker's narrowing of ACLs never saw it | The controller refuses both. Brokers create the topics by a call of their own, and so need no `Create` |
| The other cluster's login crossed over like an application's, unless the operator excluded it | Whoever is granted `ClusterAction` stays. `All` does not count: an application with too wide a grant must still work after a flip |
| Kafka's message for a misquoted `sasl.jaas.config` repeats a word of it, which would have reached `status` and the logs | The login is parsed first, and the message replaced |
| A producer that Kafka refused still counted as one with an old ID, which blocks `link create`, or as a direct producer in `check`; and its errors could push others out of the memory of sequence gaps | Only authorized or accepted writes count |
| A reader could name a timeout of 0, get its answer at once, and so pile up calls on the 1,024 workers that also renew leases | 32 at a time for each principal, counted until the handler ends |

## Rotation

A first test changed the `peer.*` login to a broken one and waited for an error, which never came: an open connection
logs in again with the credentials that it was opened with. Only new connections read the file. That is what lets a
rotation pass without a pause, and it is also why revoking a credential needs `connections.max.reauth.ms`.

The sandbox uses self-signed certificates from `keytool`, three runs in parallel, and builds trust stores in Java. A
certificate library would have allowed a real authority, but would be shipped in the release for the sandbox alone.

## Warnings that became defaults

| The manual said | What could happen | Now |
|---|---|---|
| Let the witness trust only the brokers' certificates | The sample trusted an authority. Any holder of one of its certificates who knew a link's ID, which is in a topic's name, could seal it, or pose as the standby to a restarted witness and so get a sealed writer its leases | The witness admits pinned certificates or named subjects, and does not start with an authority and no names |
| SCRAM keys cross, so use TLS | The default line has none | The standby asks for the users' names alone, and `check` says so. The standby decides, since the writer's driver sees only the hop from its own broker |
| Replay from one cluster only | A payment written twice | [quarantine-replay.md](quarantine-replay.md) |

A ledger for each pair at one witness, chosen by subject, was rejected. A cluster whose brokers matched two patterns could
introduce itself to one ledger and seal in the other, so a slip in a pattern would allow two writers. A witness for each pair
costs one small process.

## An unexplained login failure

In one secured `smoke` drill, on a machine with a load average near 100 on 32 cores, one application's SCRAM login was
refused once, on the writer, 5 s after a switchover. That is fatal to a transactional producer. The metadata log shows
that the credential was written once, 55 s earlier, and never changed, and other logins to that broker succeeded.
Twinlog has no hook in Kafka's login. A guess that the JIT miscompiles the password hash found nothing in 20,000 tries.
That run also fell short of its rate, on a starved machine. The next, with the same build and seed, kept every promise
and had no refused login; at a load average of 130 to 270 its flips took 5 to 31 s.

Kafka 4.4's code and the sync were then read for every way to such a refusal:

| Suspect | Finding |
|---|---|
| A broker serves before it has its users | No. It opens its listeners after its first metadata, users included, has been applied |
| Its cache is cleared by a snapshot or a delta | No. Entries of a concurrent map are replaced one by one, and a snapshot removes only users that it lacks |
| A broker's metadata was 55 s behind | Not one that had taken part in the switchover: the link's state lies later in the same log |
| Something shared between logins | Each has its own digest and MAC. Only the credential's bytes are shared, and neither Kafka nor Twinlog changes them |
| The sync deletes a user and writes it again | It could, from [a stale catalog](topic-and-permission-sync.md), and that is fixed. But it would have left more records in the metadata log |
| A client dials a standby that lacks its user | It can, for about a poll after the user is made, and the manual now says so. This login was at the writer, 55 s later |
| The hash is miscomputed while the JIT warms up | 157,487 whole exchanges in 123 fresh JVMs, on six threads with a shared credential: none refused |

So the sync is ruled out, and nothing else of Twinlog's runs before a login ends. Kafka gives one message for any failure of the
exchange, even an error thrown in its look-up, and that run's logs were not kept. What went wrong in it is still not known.

It came once more, in `chaos-small` seed 246907 at 99a9d41, at a load average of 169. A standby broker refused one login, and the credential had not changed.
Another 739,719 password hashes, computed to catch a miscompilation, were all right. Both refusals were on a starved machine, which is all that we know them to share.
