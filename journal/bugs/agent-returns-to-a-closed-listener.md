# Installing the agent again closed a former standby's listener

IDs: op3-3
State: fixed
Found by: a model testing the operator's tools

## How it showed

The link was deleted and the agent removed, and applications used the former standby as plain Kafka. Each broker that got the agent back took no write on the listener that had followed the link.
The removal's third step, `twinlog permissions`, also exited 1 exactly when there was nothing to mend.

## Cause

The note of closed listeners outlived the agent in the metadata log.

## Fix

A controller with the agent reopens a listener once it has seen a plain broker registered with it (`PlainListeners`). To drop the whole note at the first plain broker would have opened the listeners
of an operator who removes them in that rolling restart.

With no link, `permissions` lists what is left, or nothing.

## Test

`cases/links/agent_returns.py`.

## Cost

No controller sees a plain broker if the agent leaves the controllers first and returns to them last. The manual's order is controllers first; otherwise the log names `link reopen-listeners`.
