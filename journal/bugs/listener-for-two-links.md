# Two commands at once gave one listener to two links

IDs: none
State: fixed
Found by: a model reading the fix of racing link changes

## How it showed

Two writers each ran `link alter --follow-listener` with the same listener, and both succeeded. A listener follows only one link, so the other's clients would stay behind at a flip.

## Cause

Listeners were checked before anything was stored, and the controllers' claims covered only topics and groups.

## Fix

A controller refuses a listener that another link has or has claimed (`LinkRules.checkListeners`). The writer gets the standby's claim first, and then stores the setting without disarming.
After a refusal it stores a new revision of the same settings, which ends the claim.

The first attempt sent the standby a state that the writer had not stored. The standby took it for news of a later term, and the writer was deposed. The call now names the change beside the stored state.

## Test

`RacingChangesTest` tries every order for listeners too. `by-hand/racing_for_a_listener.py` also requires both standbys to stay promotable.

## Cost

One more call and commit for a new listener, and racing commands may both be refused. If the driver dies between the two steps, the claim lasts until that link's next change or flip.
While either cluster has a node of 0.3.0, a cluster that has another link with another writer cannot add a listener.
