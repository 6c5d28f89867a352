/** Refuses writes and acknowledgements on a cluster that is not the writer, or has no lease. */
package io.twinlog.agent.fence;
