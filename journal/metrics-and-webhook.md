# Metrics by topic and of protection, and the webhook

## The problem

0.3.1 had 32 series, none of throughput, by topic or from the witness. A degraded period of a second fell between two samples.

## Choices

The alternatives were weighed by reading, and not built.

| Need | Chosen | Not chosen, and why |
|---|---|---|
| Throughput | Looks at each led log's end, when the status is taken | A counter in the append costs the hot path, and covers only the standby |
| A bound on series | 200 topics and one sum; those over 2 s behind first, then the busiest | Ranking by any lag would change the set at every sample |
| Degraded time | Every broker counts the link's changes of state | Sampling misses short periods. The history has no event for some beginnings, such as a pause |
| Held answers | The local mark less the watermark, and since when it was seen | Exact waits are in `Lateness`, on another thread |
| The witness | Its own text page, also on a plain port | Where certificates are pinned, one that lets a scraper in could also stop a writer |
| The webhook | Each event that a driver gives the history | A stored cursor would outlive a broker, at the cost of a write for each event |

## What was run

`platform/monitoring.py` reads the gauges over JMX on a secured pair, and takes the webhook's calls over TLS. Once, JMX exporter 1.0.1 and Prometheus scraped a sandbox: each new panel's query gave data, and `TwinlogWritesHeld` and `TwinlogDegraded` fired.
The console was looked at in Chromium, where its chart showed a loss for a link that would lose nothing. That is mended. The dashboard has not been opened in Grafana.

Two tests changed. `MonitoringFilesTest` also allows the witness's names, and `LinkLifeIT` names a real topic for the series by topic. That one was overlooked, and failed a whole run of the suite.

## Left

- Held commits of offsets and transactions are not in `HeldRecords`.
- `LossMs` is above zero on a `zero-loss` link, so `TwinlogLossHigh` can fire while answers are held.
- Events that wait for the webhook are lost with their broker. Truncations, gaps and rehearsals do not reach it. Its giving up after ten minutes has no test.
