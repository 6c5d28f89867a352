# A subnet's denial crossed to Kafka 4.3, and did not apply

IDs: op-4, 0.5.0 K71
State: fixed
Found by: a model testing the operator's tools

## How it showed

With the writer on Kafka 4.4 and the standby on 4.3, the denied user read the standby and the new writer, the allowed one was locked out, and `check` passed.

## Cause

The standby's Kafka was trusted to refuse what it cannot apply. 4.3 stores any host, and compares it as text.

## Fix

On 4.3 such an ACL is refused, so `check` blocks on `access-refused`, and no grant crosses while such a denial is missing. One that the standby lists already, because 0.3.0 copied it or an operator added it there, counts as refused too, unless the writer cannot apply it either.

## Test

`OlderKafkaIT.aStandbyThatCannotApplyASubnetsDenialSaysSo`.

## Cost

A pair of mixed releases cannot use subnets on linked names.
