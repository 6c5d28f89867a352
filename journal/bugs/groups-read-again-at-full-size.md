# Classic groups read records twice at 2 GB/s

State: open
Found by: a model running [a drill on 2 x 48](../ten-minutes-at-full-size.md#the-check)

On 6dbfd4dd `members-keep-place` broke 91 times and `lossless-place-kept` 12. The report lists 16, of two groups. In both that I looked at, the group went back to its last acknowledged commit, and read one record again.

One did so in steady running, before any flip. The other did so 22 s after the failover, and was traced. Its client bootstrapped again, which empties its metadata. It took that for a change of its topic, joined the group again, and resumed from its commit. These clients have a trigger of 2 s, and that build called clients by default.
It is not known what made it bootstrap, nor whether stock Kafka does the same under this load. Run it again with the calls off, and keep the whole trace.
