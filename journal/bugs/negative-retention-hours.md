# `log.retention.hours=-1` stopped all topic sync

IDs: regions-6
State: fixed
Found by: a model testing lost and restored regions

## How it showed

Every topic was refused with "Invalid value -3600000 for configuration retention.ms", and copies kept the standby's retention.

## Cause

Kafka's conversion of the setting multiplies -1 like any other number of hours. The broker itself takes any negative value for -1.

## Fix

`Catalog` does so too, so it also reads an earlier release's catalog rightly.

## Test

`TopicPlanTest`. Both original scripts, with the setting on the writer and on the standby, passed on real processes.

## Cost

None.
