# Ten minutes at full size

## The questions

[The last run at 2 x 48](full-size-0.6.md) degraded once, carried 90% of stock Kafka's rate and failed its check. Since then the standby goes round its slow brokers, a level link needs no point, and flips on [2 x 12](a-silent-dozen.md) have become shorter.
Only 96 brokers show whether that holds when several are slow at once, and it is the size of the targets.

1. Does a default link stay protected for ten minutes at 2 GB/s, from a cold start, through two switchovers and a standby broker's death? What share of stock Kafka's rate does it carry?
2. How long do its flips and its rejoin take, and does every promise hold?
3. Do stock Kafka's readers keep up with the retention at this size?
