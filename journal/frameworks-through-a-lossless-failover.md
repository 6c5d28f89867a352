# Frameworks through a lossless failover

**Problem.** The suite had no Flink or Spring, and nothing ran a framework on a synchronous link. The shelved 0.4.0 had applications for them, inside `RunningClientsIT`.

| Option | Verdict |
|---|---|
| Port them into `RunningClientsIT`, as 0.4.0 had them | That class is asynchronous and among the dearest, at 990 CPU s. Not done, so frameworks have no test of an asynchronous failover beyond those that there were |
| A class of their own, on one broker a side | Chosen: `FrameworksIT`, 72 and 90 s and about 200 CPU s, at a load of 65 to 150 |

It kills the writer's region under load, fails over, rejoins and switches back. The link never degrades, so that a slow machine cannot change the verdict.

| Application | What it needed |
|---|---|
| Streams in both guarantees, Spring with transactions, a share consumer | Nothing |
| Connect's exactly-once source | Its application restarts failed tasks, as an operator's tool would, so the test tolerates [that known issue](bugs/connect-task-fails.md). In the run that we read, no task failed |
| Flink's exactly-once sink | It restarted by itself, and one transaction [had to be replayed](bugs/flink-replay.md) by the manual's steps. A lossless failover still aborts open transactions, and a checkpoint's is one |

Not tested: a Flink job that reads a linked topic, several brokers a side, and an isolated or silent region.
