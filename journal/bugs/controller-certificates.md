# `check` did not warn of a controller listener's certificate

IDs: 0.5.0 K72
State: fixed
Found by: a model reading the readiness checks

## How it showed

`certificate-expires` covered the listeners that a broker registers, `peer.*`, `witness.*` and the witness.

## Cause

No broker registers a controller listener, and nobody asked the controllers.

## Fix

The driver makes a TLS handshake with each voter every 30 s. A call that returns the key store was written earlier, and never run; it would show the file and not what is presented.

## Test

`cases/permissions/controller_certificate.py`, which fails on 0.5.0.

## Left

A certificate that had expired before this driver first looked fails the handshake, and is not named. Nor is one that a broker has only for dialling controllers.
