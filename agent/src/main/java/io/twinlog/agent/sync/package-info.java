/** Sets a link up, and keeps the standby's topics and settings those of the writer. */
package io.twinlog.agent.sync;
