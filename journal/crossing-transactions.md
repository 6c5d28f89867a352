# Open transactions cross a switchover, and a rejoin overwrites them

## The problem

In 0.2.1 a switchover gave transactions 500 ms and aborted the rest. Flink keeps a transaction open from a checkpoint's barrier until the
checkpoint completes, and cannot send it again: it lost records in 6 of 24 tries. The wait also added 507 ms to every switchover
that met a transaction.

The old writer then asked Kafka to end its own copies, and waited. After a loss of power at 2 x 10 that never ended. Each log had lost
another tail, so the offsets log knew a later producer epoch than the coordinator, refused its marker, and Kafka gave up for good.

## One rule for both

The old writer finishes nothing. From the moment that it stops writing a link, that link's markers are parked. The rejoin overwrites
each unfinished entry with a closed one, and reloads the coordinator if Kafka may still be sending markers for it. The group coordinators abort
their own pending offsets, at the epoch that their log shows. Nothing that is waited for depends on two logs agreeing.

Before, markers for linked topics were stripped and the transaction completed as if it had ended. That put a false record in the log
that the new writer reads, and made a link that was taken back unable to finish. The code for it is gone.

## What had to change for a transaction to arrive whole

| Trap | Chosen | Not chosen, and why |
|---|---|---|
| A request passes the fence, and its record lands beyond the final point | No coordinator's answer is given once fenced. Before, only EndTxn's was checked | Waiting for pending transitions in the fence adds a step to the pause |
| The shadow runs on past the final point | The last entry counts, but a completion beyond the point counts as its decision, and the markers are sent again | Reading only up to the point needs every entry's history in memory, or a second read in the pause |
| The new writer's coordinator epoch is lower, as after another link's flips | Raised to the shadow's last epoch while settling, only then | Raising it ahead of time on the standby never ends with links in both directions, and uses up bands |
| A leader has yet to see the link open, and a marker arrives | It always tells a coordinator to try again | It used to say "skip this partition", which now would half-commit |
| A transaction holds only offsets, and the link only some topics | Its link is stored in the entry's update time, which Kafka reads only once it has ended | Asking the old writer adds a round trip, and fails after its coordinator moves. A made-up partition in the entry would reach the recovery point |
| A coordinator is offline at the switchover | The open notes that one was missing. Only then do coordinators read the shadow by themselves, so that an abandoned transaction still times out | Reading it after every election makes new producers wait on a dormant topic |

None of the alternatives was built.

## What failed

- **Producers stayed on the old writer for ever.** The new check of answers replaced "not the coordinator", which sends a client away, by "loading",
  which keeps it. The first run of the system test hung on it.
- **An offset seemed lost on the way back.** The logs showed it written, aborted, written again and committed, as designed. The test read it with the admin client, which
  leaves out a partition whose marker is outstanding. A consumer waits for it.

## What it gained

One run of eight switchovers, 3.3 s apart, on one broker a side: Flink 2.2.1 with a checkpoint every 2 s that takes 1.2 s, an exactly-once Connect source and a Sarama producer. None lost or repeated a record,
Flink did not restart, the task stayed running and Sarama saw no error.

Commits had waited 15 s after a switchover at 2 x 48. The suspect is the abort itself: a Java client of the first protocol sleeps for a request timeout when a queued request follows an abortable error.
That was not shown at that size. With no abort, a drill of 60 transactional producers on 2 x 3 brokers with a 60 ms round trip had longest commits of 3.1 and 1.6 s at two switchovers, and 4.9 and 5.4 s at two failovers,
lease included. The machine's load was near 200, and 0.2.1 was not run beside it, so this shows only that no producer slept.

The `power-loss` drill, with four rounds and seed 18, rejoined in 5.3, 3.4, 5.6 and 9.2 s on the same busy machine, and every promise held.
