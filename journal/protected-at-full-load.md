# Does a default link stay protected at full load?

## The questions

[0.5.1](full-size-0.5.1.md) did not, on 2 x 12 or on 2 x 48. One machine cannot show why: it has no host that takes half of one broker's time, and no line that loses packets.

1. On 2 x 3 small machines: do the scripts work? Several nodes on one machine would share `bench/node`'s ports.
2. On 2 x 12, the smallest size that showed the degrading: does the link stay protected at 500 MB/s, through two switchovers, a standby broker's death, a failover and a rejoin? What share of stock Kafka's rate does it carry?
3. In the same run: in which stages do a write and a commit wait? Why do consumers' fetches spend 8 to 25 ms in a handler? What do the last clients of a flip wait for?
4. Only if 2 x 12 stays protected: does 2 x 48, at 2 GB/s?
