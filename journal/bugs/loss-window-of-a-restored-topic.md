# The loss window left out a restored topic's old records

IDs: a lead of the fix for admin-3
State: fixed; see what is left
Found by: a model testing `restore-topic`

## How it showed

The writer died while a restored topic was being copied again. The failover reported a window of 33 s, and cut records that were far older. `--max-loss` goes by the same figure.

## Cause

The standby dates a new partition's records from the last beat that lacked the partition. That holds only for a topic that began empty.

## Fix

The loss is unknown until the standby keeps all that a restored topic held when a beat first showed it, as during the first copy of added topics. So `loss_ms` and the window's start are `null`, and an automatic failover is withheld.
A restored topic is known by its ID, which is derived from a name where Kafka's are random. So the writer need say nothing, and may run 0.5.0.

The first form failed when the standby's driver was replaced after the writer had died: the next one recalled the older figure. A driver without a beat now asks whether the recovery point has every restored partition.

**Left, by reading:** the older figure stays if the writer dies within a beat, 200 ms, of the restore. The rejoin quarantines those records all the same.

## Test

`links/restored_topic_is_not_level.py`, and `by-hand/restored_topic_and_a_new_driver.py`.

## Cost

A new driver does not know the loss until each topic that was ever restored has reached the end that it first hears of.
