/** Assembles the components as a broker starts, and hands them Kafka's metadata and requests. */
package io.twinlog.agent.start;
