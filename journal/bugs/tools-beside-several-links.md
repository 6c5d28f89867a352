# The tools were awkward beside several links

State: fixed
Found by: a model that tried 0.5.1 as a payments platform would

| What happened | Now |
|---|---|
| `rehearsal serve`, as `start` printed it, demanded `--link` | `serve`, `report` and `discard` take the running rehearsal, or else the latest, of any link |
| `console` exited | It watches each link, and the page leads from one to the others. A link made later needs a restart |
| The console showed addresses in place of the clusters' names | It shows the names |
| Its "worst" partition was 0 ms behind, under a topic that was 642 ms behind | It had chosen by records, and now chooses by time |
| `verify` and `link alter` had no `--all-links` | They have. Flags that choose names are refused with it |
| A standby with tiered storage was told to restart "every producer", and had none | The refusal says that its brokers are producers |

## Test

`cases/links/region_with_two_links.py` and `ConsoleTest`. The console's names and its worst partition were checked by hand.
