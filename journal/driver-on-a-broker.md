# The driver runs on a broker

## The problem

A flip has about ten steps on two clusters. The command can be interrupted or repeated, and any node can die half-way.
Something must own the steps, and the outcome must not depend on its staying alive.

## Options

None but the last was built, so the comparison is by argument.

| Where the state machine runs | For | Against |
|---|---|---|
| The command line | Simple | A closed laptop leaves both clusters fenced. |
| The active controller | One at a time, and next to the log | It would need credentials for, and a route to, the other region and the witness. An exception in its event thread makes it resign, and a bad record kills it. |
| One broker, with the controller as a compare-and-set store | Brokers already reach the peer; a bug cannot take the controller down | Two can believe that they drive; a dead one is replaced only when Kafka fences it, after about 9 s. |

The driver is the live broker with the lowest ID, which needs no election of our own.

## What makes two drivers safe

- Each stored state has one job, which ends by storing the next state. A job is dropped when the version changes, and a step names
  the version that it is for.
- Timers start when a driver sees a state. A new driver waits a whole lease again, rather than trust a time that another clock wrote.
- Drivers act on each other's news only through facts that stay true once committed (`Transitions.react`), so a heartbeat needs no
  linearizable read, and old or repeated news is harmless.
- A flip's event is stored in the same commit as the flip, and moved to the history topic from there.

## Wrong first guesses

- **Late cuts as an attachment-only change.** That is conditional on the version but does not raise it, so of two drivers one could put an
  open partition back among the pending ones, to be cut again under new writes. Caught while writing it; each late cut is a transition.
- **Waiting for every coordinator before opening.** A drill in which a standby broker was isolated just before the failover stayed in "settling"
  for five minutes. Coordinators refuse to serve until they have settled, and do it by themselves from the stored cuts, so the wait bought
  only a fuller report. It is now bounded at 3.5 s.
- **Leaving the switchover's timeout to the driver.** With the driver dead, the pause would last Kafka's 9 s and then a whole new timeout.
  Every broker now reopens a link that is still paused after the timeout; the compare-and-set makes that safe against the handover.

- **Only the driver talks to the witness.** Isolating just the standby's driver from the other sites left it the driver, and no failover could
  start. It now goes through the next broker after a failure (`WitnessRoute`). Its calls to the other cluster have [a detour](cut-off-brokers.md) too.

## Cost

A switchover has seven commits, one of them beside other work, and about two round trips between the regions in its pause. Every wait ends on a metadata
change or a reply. The 500 ms heartbeat only repeats what was lost.
