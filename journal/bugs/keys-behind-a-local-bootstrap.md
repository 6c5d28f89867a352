# SCRAM keys can cross in the clear behind a loopback bootstrap address

IDs: none; a lead on permissions
State: open
Found by: a model testing permissions, from leads in the code

## How it showed

By reading only. The line has no TLS, the link names the other cluster by a loopback address, such as a local proxy's, and its brokers advertise addresses elsewhere.

## Cause

`NodeSettings.inTheClear` judges the link's addresses, and not those that the brokers then advertise.

## Fix

None was built.

## Test

None: it needs an address beyond loopback, which no test here may use.

## Cost

None.
