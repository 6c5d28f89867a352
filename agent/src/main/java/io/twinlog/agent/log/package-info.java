/** Reads and changes one local replica's log and the files beside it. */
package io.twinlog.agent.log;
