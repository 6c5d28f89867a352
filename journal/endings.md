# One name for each kind of flip

## The problem

A flip's kind was spread over eight booleans of `Cuts` and `Order`, read on about 140 lines in 57 files. `abortsOpen` was defined six times, and `keepsTransactions` was true at a lossless failover, which aborts them.
Each reader derived the kind again, once from the order and once from the stored cuts, and the two could differ.

## Options

| Option | Verdict |
|---|---|
| A sealed type with a record for each kind | No kind has data of its own, and an enum switches as well |
| Keep the flags as `Cuts`' components, and add `ending()` | Nothing would keep the next reader from the flags |
| **An enum in `Cuts`, and the flags in a private stored form** | Chosen. No byte on disk or on the wire changes, which `CutsTest` and `ProtocolTest` hold |

The review counted five kinds. There are six: `--abort-open-transactions` means one thing on a link that waits, and another on one that does not.
The order keeps its three flags, since they are what was asked and judged. Only `Order#ending` combines them. `producers.Terms` became the cuts that a promotion begins with.

## What it found

- One place where the order and the cuts did differ: [leaders aborted at a synchronous switchover](bugs/leaders-abort-at-a-held-switchover.md).
- `losesNothing` is false for a resumption until it opens, and true after. I kept that, unproven either way, and so kept the method.

`Coverage#keepsAll` stays too, as one line. A partition's whole duty (writing, fenced, copying) is still derived where it is used.
