/** Runs the protocol of flips and leases in a broker. */
package io.twinlog.agent.protocol;
