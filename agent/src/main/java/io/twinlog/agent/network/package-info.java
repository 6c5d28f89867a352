/** Reads a connection's next request while earlier answers wait, which Kafka by itself does not. */
package io.twinlog.agent.network;
