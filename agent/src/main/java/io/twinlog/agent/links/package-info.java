/** Names a cluster, and guards changes of its links. */
package io.twinlog.agent.links;
