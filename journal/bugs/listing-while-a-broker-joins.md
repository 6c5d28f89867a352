# Listing transactions throws while a broker joins or leaves

IDs: none
State: fixed in Twinlog's own calls; the fault is the Java admin client's
Found by: a run of the suite on a slow machine

## How it showed

`CrossingTransactionsIT` failed with `IllegalArgumentException: Unexpected key set: [BrokerKey(brokerId=OptionalInt[103])]`, just after it had started that broker.

## Cause

`listTransactions` asks one broker for the list of brokers, and finds their addresses in the client's own metadata, which another may have given.
If that lacks one of them, the client looks that broker up as if it were a key, which its strategy refuses. No other call uses that strategy. [Stock Kafka shows it too](../clients-on-stock-kafka.md).

A migration makes the same call to its source. It did not take this exception for a missing answer, so the step failed with a stack trace in the log, and `migrate status` did not say what it waited for.
The command line and the drill make no such call.

## Fix

The migration now waits and asks again. The two system tests that made the call ask each broker themselves (`Brokers.transactions`).
The cases that list through a Java client already count an error as no answer.

## Test

`SourceTransactionsTest` has a stand-in whose second answer names another broker, which sets the client's fault off. Without the fix it failed with the same exception.
