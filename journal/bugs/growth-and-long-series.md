# `no-growth` misses small leaks, and the long series of drills never ran

IDs: K65, K66
State: open
Found by: a model reading the checker and its history

These are gaps in the testing, and no known fault of the product, so there is no expected failure.

`no-growth` must see growth in two steps, and misses half a mark a flip about half the time. A stricter rule needs the noise of many `fifty-flips` runs on a
quiet machine, and none was made. The rule is unchanged.

Thirty `chaos` seeds in a row, and a secured `chaos` with a verdict, are still to be run. [The latest runs](drill-passed-on-losses.md) were on an overloaded machine.
