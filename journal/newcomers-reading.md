# A newcomer's reading of the architecture page

## The question

[The page](../docs/contributing/architecture.md) should lead a newcomer through a synchronous write and a failover. Its test checks that each name exists, but not that the code does what the page says.

So a model that wrote none of the code read that page, and no other page or journal entry. At each numbered step it opened the code, compared it with the page, and looked for the next step.
It ran nothing.

## What it could follow

It followed both paths to their ends: the write's eight steps, and the failover's six. Two rules of the page did most of the work: go on at `Pilot#run` wherever a state is stored,
and search for a call's name with `.class`.

It read only the class comments of `Pipelining`, `CoordinatorGate`, `Keeper`, both `Settlement`s, `Returning`, `Levelling`, `Following` and `WaitingRoom`. It did not check what the page says of `Aligner`, `LinkMirror`,
`ChangeGate` or an asynchronous link.

## Where it got lost

| Step | What happened | What the page says now |
|---|---|---|
| Failover 4 | **Wrong.** `FailoverOrder#seal` does not store `PROMOTING` from `REJOINING` or `DEPOSED`. It stores a take-back, which the page never mentioned. The way on led through `Rejoin#run` | The take-back, and `TakeBack#finish` |
| Failover 1 | **Incomplete.** The refusals read as absolute, but two flags waive them. `AutoFailover#watch` has a second cause, a writer that lost records | Both flags and both causes |
| Write 3 | It had to search. `bound` turns on `protections.holding`, and the page's rule for services did not cover an interface that comes through a constructor | The wider rule, `LeasedProtections#holding` and `Ledger#allowed` |
| A late receipt | The same interface hid the way to `Degrading`, which also does nothing on a link that never degrades | The method and its condition |
| Write 4 | It had to search. `ServedStream` never mentions a local mark, since the listener is in `StreamedLog` | Both |
| Failover 2 | A broker's word on its copies passes through a call and a registered function | `Mirror#doubtOfCopies` |
| Failover 5 | It had to search. `Cutter` does not choose between the log's end and a lossy cut, but asks `Coverage` | `ReplicaCoverage#keepBelow` |
| Failover 6 | The step named no code for the commit or the lease. Nor did the page name the driver's class | `Promotion#commit`, `LeaseKeeper#renew` and `Driver` |

No second newcomer has read the mended page.
