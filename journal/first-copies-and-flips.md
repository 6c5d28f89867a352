# Flipping while a first copy runs (not in the product)

This is about the shelved 0.4.0, whose code is in commit be8603d1. Release 0.5.0 [leaves added topics behind](topics-enter-and-leave.md) instead.

## The problem

In 0.3.0 one large topic kept a new link from being promotable at all, for hours at the user's sizes, and made every switchover fail. The advice was to
exclude it, which left it writable on both clusters.

## A new link

A topic added to a running link already joined the recovery point late. My first change only stopped the rejoin from waiting for such topics, and did nothing: a link's first
point is one bundle of all partitions. There is a reason. It names no producers, so an old transaction may span any two topics, and keeping its debit without
the unfinished topic's credit would tear it.

So after 20 s the point goes on without the unfinished topics only if the writer sees no transaction in them, by its producers' state and each segment's first batch. That
misses a transaction over a day old in the middle of a segment. A link whose unfinished topic has transactions still waits; the operator, who knows what they span, can add it later instead.
Without the 20 s, every small link would be promotable a moment before its last topic. A rejoin keeps waiting for all: its topics lack only a tail.

## A switchover

A switchover loses nothing, so the unfinished topic cannot both move and be written.

| Option | Verdict |
|---|---|
| Flip all, keep the topic closed on the new writer, and go on copying from the old one | Not built. The topic is down for the rest of its copy, and for that long the mirror runs in both directions within one link, with the old writer's rejoin held back for those partitions. |
| Exclude it | It has no fence any more, and its copy stops. |
| **Move it to a link of its own** | Chosen. It keeps one writer, stays writable, and flips later with an ordinary switchover. No new state of the protocol. |

The writer stores the plan before it alters the link, and its driver finishes it, since between the two steps the topic is in no link. That gap lasts about a second.

It needs a flag. A following listener serves one link, so the topic's following clients lose it; the topic stays in a region that the operator may be about
to shut down; and with two links every later command needs `--link`. A command that did this unasked would do harm. The refusal names the flag.

The cost: leaving a link cuts the copy at its first transaction, so a transactional topic's copy goes to quarantine and starts again from there.
