# A new librdkafka member did not join while the line was cut

IDs: none
State: open, over SASL only
Found by: a model testing consumers and groups

## How it showed

With the line cut and the writer at work, 4 of 10 new members of the classic protocol that knew both clusters had no position after 40 s. That was on 0.3.0, and 3 of 10 after it.

## Cause

The writer lists the standby's brokers as spares, and the member took the look-up of its topics to one. That broker could name no writer, and hung up.
librdkafka repeats a request twice, at the same broker. If that one fails, the member joins only at the next periodic refresh, five minutes later.

## Fix

A broker that can name no writer keeps librdkafka waiting at its greeting, so the client never takes it for usable.
Over SASL, Kafka answers that greeting by itself. So the writer also leaves silent spares out of librdkafka's first answer, which names no topic.

That was not enough over SASL: 2 of 40 members, and 4 of 60, were still stranded. The one that was traced had both bootstrap servers open, and the standby held its only request for the brokers, and then hung up.
It sent its look-up on the writer's bootstrap connection, which it closed itself at the first list of brokers. Keeping the login waiting, like the greeting, should end that, and has not been tried.

Answering from the standby's last view was not chosen: a running member would lose the partitions that are newer than that view.

## Test

`cases/groups/start_behind_a_cut_line.py`. Over SASL, `log_in_behind_a_cut_line.py` is expected to fail.

## Cost

While the standby is silent, librdkafka forgets the spares at each look-up without topics, until its next one with topics. If the writer dies in between, it finds the standby through `bootstrap.servers`.
