/** Stands in for the methods that an older Kafka release lacks. */
package io.twinlog.agent.older;
