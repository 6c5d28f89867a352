# An unclean election that only the controllers' files allowed was not followed

IDs: record-3; keeps-1, in a form of the fix
State: fixed
Found by: a model that checked a record of clients' requests against the promises

## How it showed

Kafka elected a stale replica, as its controller's settings allowed. The standby kept the discarded records, and the partition stayed closed. By reading, the setting in the brokers' files alone made the standby follow a loss that Kafka had not been allowed.

## Cause

The new leader judged by its own settings, which have no say in an election.

## Fix

The controller notes the unclean elections that it allows, in their own batch, as it did the ordered ones. A broker goes only by the settings in the metadata, and only for a replica whose disks are in doubt.

It used to go by Kafka's flag of an unclean election too. But with one replica that flag is never cleared, so every later start passed for such an election.

## Cost

While any node of the writer runs 0.5.0, brokers judge as before. The first form did not, and so closed such a log in mid-upgrade; a model testing the fix found that.

## Test

`logs/undone_election.py`. `DoubtedLogsTest` has the upgrade, and fails with the first form.
