# Pinning the witness

[Two witnesses under one name](bugs/two-witnesses.md) gave two writers, and with automatic failover needed no operator for that.

## Options

| Option | Result |
|---|---|
| A configured or stored identity | Replicas are copies of one image, so it tells nothing |
| A failover needs a boot that has heard the writer | One line. It fails once both clusters have met both witnesses, as behind a load balancer |
| Pin the boot only for degraded leases | A stray witness's ordinary lease still admits appends beside the new writer |
| Pin the boot for every lease | Chosen |

## The change of a pin

The writer proposes; the standby stores that, and stops relying on the old boot; the writer adopts; every broker confirms; the new boot grants one longest lease,
which outlasts the old one's; the pin is settled. A silent broker is waited out for 34.7 s, since it drops a pin that nobody has confirmed for 30 s.

- My first plan agreed only over the line between the clusters. A cut line and a restart of the witness would then have stopped a writer that 0.3.1 kept going. So the witness passes each cluster's pin on.
  The writer's word on degraded leases comes with it, or a new boot could hide one that the old boot gave.
- Clearing the pin whenever the standby is unarmed was simpler, but left a gap after each failover. An unarmed writer keeps it, and changes it without consent.
- The first pin needs no consent, since it only narrows what the writer accepts. Arming waits for it, so that a standby which has just become promotable does not change its state again.

## What the simulation found

The first version broke about 40 of 3,000 seeds.

| Fault | Mend |
|---|---|
| A switchover or a return waited out a silent broker by raising the floor of any witness | It must be the pinned one |
| The witness restarted between the standby's seal and its own. The promotion waited for ever, and the operator's word was refused since the deposed writer answered | An old writer that has stored its end confirms no pin, so the promotion goes on after the wait |
| The same, with an old writer that was restored to a standby's state (3 of 20,000) | The operator's word counts there although that cluster answers |

`ANY_WITNESS_GRANTS`, `SILENCE_CONFIRMS_PIN` and `PIN_NEVER_LAPSES` each give two writers.

## The price, and what is left

- A witness that restarts after the writer's death, or seconds before it, needs `--vouch-peer-dead`, and then on a synchronous link `--accept-loss`.
- A broker that reaches neither its controller nor the standby stops after 30 s, where the witness alone kept it writing.
- Before the first pin any witness counts, and a broker whose metadata has none is not waited out. The simulation brings its twin only after that, and then changes no witness.
- A drill that wipes the witness in the middle of a failover must vouch.
