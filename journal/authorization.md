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
faults were beside them. All were found by reading; the first three have a test, and the others do not.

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

## An unexplained login failure

In one secured `smoke` drill, on a machine with a load average near 100 on 32 cores, one application's SCRAM login was
refused once, on the writer, 5 s after a switchover. That is fatal to a transactional producer. The metadata log shows
that the credential was written once, 55 s earlier, and never changed, and other logins to that broker succeeded.
Twinlog has no hook in Kafka's login. A guess that the JIT miscompiles the password hash found nothing in 20,000 tries.
That run also fell short of its rate, on a starved machine. The next, with the same build and seed, kept every promise
and had no refused login; at a load average of 130 to 270 its flips took 5 to 31 s. The cause is not known.
