/** The rules for matching the standby's topics and access to the writer's. */
package io.twinlog.core.sync;
