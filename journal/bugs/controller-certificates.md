# `check` does not warn of a controller listener's certificate

IDs: none
State: open
Found by: a model reading the readiness checks

## How it showed

By reading only. `certificate-expires` covers the listeners that a broker registers, `peer.*`, `witness.*` and the witness.

## Cause

No broker registers a controller listener, and nobody asks the controllers.

## Fix

None. A call by which the driver asks each controller for its certificates was written, but never run, and is left out.

## Test

None.
