/** Keeps each replica in step with a truncation or a new copy that it missed, as it leads or follows. */
package io.twinlog.agent.replica;
