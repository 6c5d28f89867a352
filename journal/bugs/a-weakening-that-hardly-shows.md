# One weakened rule shows in only one of 60,000 seeds

State: fixed
Found by: the whole suite, after the changes to degrading and levelling

## What happens

Any change of messages makes the remembered seeds stale, and `ProtocolSimulationTest` then searches 20,000 for each weakening. It found none for `LEVEL_GRANTS_DEGRADED`, and failed after seven minutes.
A longer search found 62834. How rare it was in 0.5.1 is not known.

That search also met four other violations under the same weakening: `CONVERGES` at 23893, 27885 and 42329, and `ONE_WRITER` at 26809. The three that I looked at end with the link deleted.
The weakening hides a standby's whole pending change and not only its level, which may explain them. That is not traced. Without the weakening those three seeds pass, but they then draw other worlds.

## What was tried

A story in which the writer loses its witness and its driver, degrades, and dies at the first write that passes. The weakened standby was not promoted in it, probably since it had heard of the degrading by another way.

## The fix

`UnheardDegradingTest` is that story, with a control, and the search leaves the weakening out. Two things keep the news away. The driver dies just as the degrading is stored, since a writer degrades only while all of its brokers answer.
And the controller has yet to notice that, so no other broker drives.

The four other violations are still not traced.
