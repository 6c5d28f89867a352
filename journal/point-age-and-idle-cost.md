# The point's age, the metadata log and idle brokers

## The problem

In release 0.2.1, with a round trip of 60 ms, the recovery point was 145 ms old (202 at p99) against a floor of 40 and a target of 80. Half
of that was the wait for the next pass, and Kafka's linger at the controller. Steady transactions grew the standby's metadata log by
11 KB/s and its controller's log file by 460 MB a day. An empty broker cost five times stock Kafka's CPU.

## What was changed

`FreshnessBenchmark`: 2 x 3 brokers, 48 partitions, 50 in each internal topic, ten transactional producers. These are single runs
on an overloaded machine, before (329b5ab) and after. The bytes can be trusted. The CPU shows only where the cost was.

| Change | Measure | Before, 65 commits/s | After, 52 commits/s |
|---|---|---|---|
| A piece of the point names only the coordinators' logs that moved, and has a shorter name | Metadata log, KB/s | 12.9 | 8.0 |
| The controller does not log the replay of Twinlog's state | Its log file, KB/s | 5.9 | 0.0 |
| A shadow's reader keeps one call open for 2 s, and sleeps until something happens | An idle standby broker's workers, request threads and group threads, ms/s | 158 | 61 |
| `Markers` and `follow.Watch` tick fast only while busy | Their threads, ms/s | 11 to 13 | Under 2.4 each |
| Points skip Kafka's linger | The point's age | Not told apart from the machine's noise | |

An idle writer's broker went from 81 to 103 ms/s between those runs. Its workers and request threads grew from 28 to 46,
and other work landed in between, so the cause is not known.

## Wrong guesses

- That the 20 ms ticks were the idle cost. They were a twentieth of a standby's. Two thirds were 500 reads a second of an idle offsets shadow.
- That the metadata log could shrink tenfold. A stored piece costs about 200 bytes before its first mark, and a mark about 20.

## Not done

The age and the metadata log pull against each other while the point lives there. A pass every 40 ms should give about 90 ms, and
more than double the growth. It was not measured, so the pass stays at 100 ms.

Both targets need the point out of the metadata log: told to brokers at once and stored lazily, as [safe offsets](stream-of-positions.md) are.
That is safe for offsets, since an older answer only makes a group read again. An older point aborts commits that the standby's readers have seen.
So a new driver would first have to find the point again with the writer dead, and it cannot without a round's clearances.

## What waiting offsets cost

A commit reached the standby's coordinator after 408 to 456 ms at the median, and 577 to 631 ms at worst of 38, on the same machine.
In 0.2.1 it came with the data. The sum is the wait for a beat, the next beat, the standby's report and the call that tells it.
The benchmark commits on an idle link, where beats are 200 ms apart.
