/** Calls a cluster over Kafka's listeners. */
package io.twinlog.client;
