/** Stores the history and the quarantine in Twinlog's own topics. */
package io.twinlog.agent.records;
