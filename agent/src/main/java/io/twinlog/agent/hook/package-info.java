/** Weaves the hooks into Kafka's classes, and checks that they fit its release. */
package io.twinlog.agent.hook;
