# A deleted link's standby keeps its listeners closed

## The problem

`InstallIT` deletes a link and then restarts the writer's brokers under a running producer that was given only the
writer's addresses. It passed once and failed the next time: 779 of 4,456 acknowledged records were not on the writer. They
were on the former standby. The writer had listed the standby's brokers, so that clients could find them after a failover.
When its leader restarted, the producer asked one of those for metadata. That cluster was now plain Kafka, with the same
topic ID and higher leader epochs, so the producer believed it and moved.

The manual already said to point applications at one cluster first. That was a wrong guess: this one was.

## Options

None but the last was built.

| Option | Why not |
|---|---|
| Stop listing the standby, and wait before deleting | An idle client refreshes after five minutes, and may ask the standby then. Most clients also have it in `bootstrap.servers`. |
| Close the listeners for a while, in memory | The next step of a removal is a restart. |
| Close them durably, until a command or a new link opens them | Chosen. The controller stores it with the deletion, in one batch. |

Once the agent is off the former standby, nothing can protect clients that still know it. The manual says what to do first.
