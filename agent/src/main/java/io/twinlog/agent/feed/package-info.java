/** Fetches the writer's batches and appends them to the standby's leaders. */
package io.twinlog.agent.feed;
