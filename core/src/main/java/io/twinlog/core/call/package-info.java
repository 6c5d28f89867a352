/** The calls between nodes, and the network and loop on which the protocol runs. */
package io.twinlog.core.call;
