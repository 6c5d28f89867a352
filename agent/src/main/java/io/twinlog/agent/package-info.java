/** The entry point of the Java agent, and a node's own settings. */
package io.twinlog.agent;
