/** Describes the writer's logs to the standby, and proves how much of them a copy shares. */
package io.twinlog.agent.source;
