# A valid SCRAM login was refused

IDs: K38
State: open
Found by: a model testing secured pairs in the drill

## How it showed

Twice, at load averages of 100 and 169, one login was refused although its credential had not changed.

## Cause

Not known; [the suspects](../authorization.md#an-unexplained-login-failure) were ruled out. It is not [the fault that forgets all users](scram-users-forgotten.md), which needs a deletion and lasts.

## Fix

None. Kafka gives one message for any failure of the exchange. To explain it, a run must keep the brokers' logs with `org.apache.kafka.common.security` at DEBUG, which has the exception behind that message. A standby no longer gives such a refusal for good while it hears from no writer.

## Test

None can be built without a trigger: about 100,000 staged logins did not repeat it.

## Cost

None.
