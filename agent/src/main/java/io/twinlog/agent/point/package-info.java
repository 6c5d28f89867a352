/** Takes recovery points on the writer, and honours them on the standby. */
package io.twinlog.agent.point;
