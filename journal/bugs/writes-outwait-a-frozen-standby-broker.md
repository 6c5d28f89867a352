# Some writes wait for a frozen standby broker until it wakes

State: open; it did not recur
Found by: a model running [a drill on 2 x 12](../protected-at-full-load.md)

At 500 MB/s on 02c53401, one broker of the standby was frozen for 6 s. The controller fenced it after 1 s, and after 2 s its partner on the writer took records at the full rate again.
Yet over 1% of the stock producers' writes in that half minute took 6.9 s or more, and the longest 7.7. After a kill the longest took 2.9 s. The link stayed level, and no promise broke.

It was seen once, and is untraced. A guess: some followers or feeds stay in a call to the frozen broker, which a kill would have ended.

## Tried

`by-hand/gray_brokers.py` does not show it. On 2 x 6 brokers with 24 partitions, four freezes of 6 s cost the longest write 1.5 to 1.6 s, and a kill 0.8. Three were at 14 MB/s, after two switchovers, and one of those hit the driver.
So the guess is unlikely, unless it takes more load or transactions. Answers leave a connection in order, so one stuck partition would explain it: the next run should record each partition's longest gap.

A second freeze of 6 s on 2 x 12, at 280 MB/s on 261a66a9, recorded that. The broker was fenced after 1 s, no append of the writer waited over 2.7 s for its watermark, and the longest probe took 2.6 s. So the bound held.
But there were two stalls: of up to 2.0 s at the freeze, and of up to 2.7 s just after it woke, on four brokers. The second is inferred to be the woken broker joining the ISRs of quiet partitions while it still fetches the others' backlog.
With more load that could be the first run's tail. Keeping it out until it keeps up, as a bypass does, is not built.
