# At 2 GB/s some of the drill's readers fall behind a retention of 90 s

State: open
Found by: a model running [a drill on 2 x 48](../full-size-0.6.md#the-check)

Both pipelines skipped inputs that had expired, so the drill reported P3 and P5 broken. Retention overtook groups too, and four light groups never read some partitions to the end.
The pipelines' gaps are all explained by expiry. A light group that was overtaken never got going again, which was [the drill's own fault](../tails-on-a-dozen.md#4-stock-kafkas-readers) and is mended.

The transactional pipeline did the same [on 2 x 12 slow machines](../dozen-on-slow-machines.md#the-check), where the slow brokers that mattered were the writer's.

[A later run](../ten-minutes-at-full-size.md#the-check) failed in the same way. There stock Kafka's groups and watchers were overtaken too, but not its pipelines.
