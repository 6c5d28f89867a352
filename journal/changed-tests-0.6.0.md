# Tests that were changed for 0.6.0

Each was changed by the author of the change that it tests, and needs a second reader.

## Only a lost standby degrades the link

| Test | Was | Is |
|---|---|---|
| `logs/standby_broker_dies.py` | On a link that never degrades, so that the old rule was out of the way | On a default link under steady writes, which must not degrade once. Where nobody may be fenced, writes must wait for a replica that is needed, and go on without a leader or a follower that is not. It demands the log's line of the fencing, which writes that go on no longer prove |
| `by-hand/routine_keeps_zero_loss.py` | A death may degrade the link once | It may not |
| `SlowOrLostTest` | Two names said that a lost broker "costs" a second | They say that it is noticed then. No assertion changed. `LostStandbyTest` has the decision |
| `ReceiptPaceTest` | Its sender stopped while too many calls were unanswered | It asks for the gap, as the product does. No limit changed |
| `SimBroker`, `SimReceipts` | Any late log called `Driver#late` | A stuck one does. A silent standby goes through `Driver#stalled` and the round of `Hearing` |

No other test paused or killed one of several brokers to make a link degrade. Those that do it to a standby of one broker lose the whole standby.

## Level by ends

| Test | Was | Is |
|---|---|---|
| `links/records_deleted_while_degraded.py` | The standby must not be level while a copy has deleted records. The line healed before the failover | It must be level, and the writer dies before the line heals. So the failover must delete records that the copy still shows, which the old form never asked |
| `Sandbox#awaitPromotable` and `awaitProtected`, the drill's `Operator`, the cases' `settle`, and waits in four classes | They waited for `promotable` | They also wait for the phase `following`, which that used to imply |
| `flips/failover_after_a_switchover.py` | | It also demands `promotable` during the rejoin, and no `unarmed` on the new writer |
