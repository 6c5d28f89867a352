# Stalled connections and the console, and scripts on JDK 22 to 24

IDs: K84
State: no bug
Found by: a model reading the command line of an earlier release

Both were mended before 0.3.0. The console has 64 threads and drops a stalled connection after 10 s; `ConsoleTest.stalledConnectionsHoldUpNoOther` now shows that.
The launcher tells the command whether standard input is a terminal, so the JDK's `System.console()` is never asked; `GuardsIT` covers the prompt. No JDK 22 to 24 was run.
