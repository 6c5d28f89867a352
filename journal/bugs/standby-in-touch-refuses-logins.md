# A standby that heard from the writer refused its new users for good

IDs: 0.5.1 wires-1, shelf2-2
State: fixed; shelf2-2 is open
Found by: a model testing clients and their connections

## How it showed

The standby's controller was down, and the writer was given a new user. Of 20 Java producers that knew both clusters, 16 died of a refused login.

## Cause

[The earlier fix](stale-refusals.md) hung up only while a broker heard from no writer. Each broker asks the writer for its layout itself, but users come by way of the driver and the controller.

## Fix

A following listener that leads to the other cluster hangs up on every login that fails.

The hang-up first replaced Kafka's exception, as the earlier fix did. A second model saw that Kafka then neither delays, counts nor logs a wrong password. Now only the answer is dropped.

The writer could instead name its users' revision in each answer. That answer is up to 2 s old, so a user who is confirmed meanwhile would still be refused.

## Test

`cases/permissions/login_at_a_rebuilt_region.py`. It fails without the fix, and the finder's script passes with it. `stale_refusals.py` checks that a wrong password still gets its error, from the writer.

## Cost

A client with a wrong password that knows only the standby's following listener sees closed connections and no reason. A direct listener gives it.

That holds for `twinlog` too, which then says that no broker answers (shelf2-2, found by a model testing this fix). It was meant to get the refusal, but its logins lack the client ID by which the broker knows it.
With `client.id=twinlog` in `--command-config` it does. The find came after the last change of the product; `by-hand/wrong_password_at_a_standby.py` is expected to fail.
