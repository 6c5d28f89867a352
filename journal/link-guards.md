# Refusing changes of a link that do harm

## What is "in use"

`link alter --topics 'payments,debits'` matched nothing, emptied the link and locked every client out, with exit status 0.

| Option | Verdict |
|---|---|
| Refuse every drop without a flag | The flag becomes a habit |
| Judge by the records' timestamps, from the command | Producers choose them, and it needs rights on the topics |
| Judge by the brokers' fetch rates | Followers and the mirror fetch too |
| Ask the writer's brokers: segment times, open transactions and subscribed groups | Chosen. It misses consumers without a group |

The dry run is a call of its own, not a field of the alteration: release 0.2.1 ignores fields that it does not know, and would have made the change.

## Which listener is the other cluster's

No setting says so, and addresses mislead behind a relay or NAT. A broker does know the listener on which a call arrives, so each cluster has the
other check its listeners, over the link's own addresses.

## A listener that stopped following

Deleting a link closed only the listeners that followed it then. After removing the listener first, one producer wrote to both clusters.
Closing it on the standby at once was the simplest rule, but a failover would then open a writer that serves nobody. So the controller remembers it,
and closes it with the link's deletion.

## Names

A name in each broker's settings would be missing when it matters most: the standby must name a writer that is dead. Each link stores both.
