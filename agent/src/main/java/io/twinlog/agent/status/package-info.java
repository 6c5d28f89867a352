/** Gathers a link's status and publishes its metrics. */
package io.twinlog.agent.status;
