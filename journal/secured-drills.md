# Why secured drills fell behind

Secured `smoke` had failed 6 of 6 times on 8 cores at its 5 MB/s, mostly on rejoins that did not catch up in 120 s. The
suspects were handshake storms, SCRAM's 4,096 hashes for each connection, Twinlog's own calls, and the compiler.

The kernel's counters ruled out the first two: one new connection in five seconds of steady load, and about 1,300 in a whole run, as
many as without security. A profile of a writer's broker had 429 of 631 samples in AES-GCM, and a standby's 275 of 466.
Small sandboxes stop at the first compiler tier, to start on half the CPU, and on Java 17 only the optimizing compiler
uses the processor's AES and carry-less multiplication. A rejoin's backlog is decrypted and encrypted again at each hop.

Release 0.1.0, secured `smoke`, on 8-core virtual machines that every variant saturates:

| Compiler | `rejoin_s`, each run | `lag_ms` | AES-GCM in a writer's samples |
|---|---|---|---|
| First tier only | 27.3, 31.7, 36.6 | 7,409, 1,072, 1,623 | 68% |
| Optimizing | 9.6, 10.2, 9.0 | 353, 1,086, 335 | not taken |
| Optimizing for the JDK's cryptography alone, by a directives file | 8.3, 7.7 | 1,008, 353 | 2% |

All eight runs kept every promise; these machines were faster than those that had failed. The third variant was a little
better, but it needs a diagnostic flag and a file, and differs more from a real broker. So `secured` now implies the
optimizing compiler. Nothing in the product was at fault, and real brokers always have it.

The one refused SCRAM login of [authorization.md](authorization.md) did not come again. The sync writes a credential only when
its bytes differ, and never on the writer. A broker that serves before it has loaded its credentials was the other suspect. So 24 threads
logged in at all twelve client listeners of a secured pair, from 16 fresh JVMs, through 14 switchovers and 14 killed and restarted
brokers: 83,528 logins, none refused. It stays unexplained.
