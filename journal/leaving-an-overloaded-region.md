# Leaving an overloaded region

## The problem

A switchover waited 10 s for the worst partition to come within half of its timeout, and was then refused. If it passed, up to 15 s of backlog crossed inside the pause. On `kestrel-local`, 0.3.1 refused two first switchovers of three.
A topic that was new at each look refused it too.

## Options

| Option | Finding |
|---|---|
| Judge by the lag in time, and how fast that grows | It is known only to an eighth of itself, and one late partition of 12,000 says little about the pause |
| **Judge by records:** the backlog, over the rate of copying | Chosen (`Approach`). The driver's stream of positions has both, so it asks nobody. Records of uneven size make it rough, so a pause may be expected to take only a third of the timeout |
| Store the approach as a phase | Nothing rests on it, and the brake ends by itself. So it is in the driver's memory, and the command fails if the driver dies |

It measures for 2 s, and for 6 before a refusal, since on a full line records arrive in lumps. It slows producers for 45 s at most. An unmirrored partition refuses only if every look has found it so.

## What the tests found

`flips/overloaded_switchover.py` writes 500 KB/s over a line of 550, starts 7 s behind, and makes and deletes topics meanwhile. The earlier build refused it, for a new topic.

Its first run failed: the standby stayed 9 s behind for all 45 s. The brake then forgave any debt over 1 s, and librdkafka simply put more in each request. The case now uses Java's batch size.
A producer whose writes of a whole throttle fit one request is still not slowed, and its switchover is refused only at the end.

## Left

1. It has not run on `kestrel-local`, nor on a degraded synchronous link's processes.
2. Give up early when the brake has no effect.
3. One hot partition that is stuck looks like a backlog, and slows the producers in vain.
4. A link with joining topics still goes by the old rule.
