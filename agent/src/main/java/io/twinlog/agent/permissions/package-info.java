/** Keeps ACLs, credentials and quotas the same on both clusters. */
package io.twinlog.agent.permissions;
