# The command's start is part of flip time

## Problem

Flip time runs from the operator's command. The phases of a small switchover summed to under 0.4 s, yet a command that
did almost nothing took 1.4 s. A log of class loading split that into about 0.7 s for picocli building every command,
0.4 s for Kafka's client classes and 0.35 s for Jackson, one after the other.

## Options

Medians of seven runs, on 32 shared cores at a load average of 35 to 40:

| Option | Command | Before | After |
|---|---|---|---|
| A class data sharing archive | `link list` | 1.38 s | 1.01 s |
| Build only the named command, and load Kafka and Jackson on two threads meanwhile | `switchover --dry-run` | 1.49 s and 1.45 s | 0.82 s and 0.79 s |

The archive belongs to one JVM build and one path, so the launcher would have to keep a cache on each machine. It also
skips picocli, whose class files are too old for it. The second option was chosen. The two together were [measured later](switchover-time.md#options).

## The archive after all, and an order from a running process

Once a switchover's pause is near its floor, a start of 270 ms is most of the flip. A person who answers the question never pays it, so a script now
gets the same with `--await-yes`: the process starts, connects and waits for a line. The report then counts no start.

For a plain command, the launcher archives the classes at the first use of each release and JVM, in the background. The run that it archives dials
only a closed port of its own, so the archive does not depend on which command came first, and no command waits for it. Of the 3,673 classes of a dry run, about 330
still come from elsewhere, 172 of them picocli's. The target of 150 ms was not shown: see [the one run](bulk-commands.md).
