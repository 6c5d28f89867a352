# Who is last on 2 x 12, and why

## The questions

[Two](full-size-0.6.md) [runs](dozen-on-slow-machines.md) on separate machines left tails that nobody traced. One machine shows none of them: it cannot carry 42 MB/s a broker with a slow host among them. 2 x 12 is the smallest size that did.

1. What are the last partition, group and transactional producer of each flip told, and when?
2. Why do light producers fall minutes behind, while stock ones take seconds?
3. What limits a rejoin's copying?
4. Do stock Kafka's own readers keep up with a retention of 90 s?
