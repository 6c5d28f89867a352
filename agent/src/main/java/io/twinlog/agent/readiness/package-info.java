/** Checks that the other cluster could take over: its settings, certificates and connections. */
package io.twinlog.agent.readiness;
