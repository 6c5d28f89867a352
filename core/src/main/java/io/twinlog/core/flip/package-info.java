/** The driver: switchover, failover, rejoin, and changes of a link. */
package io.twinlog.core.flip;
