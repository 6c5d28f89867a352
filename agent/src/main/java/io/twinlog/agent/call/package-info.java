/** Serves Twinlog's calls on Kafka's listeners, and makes its threads. */
package io.twinlog.agent.call;
