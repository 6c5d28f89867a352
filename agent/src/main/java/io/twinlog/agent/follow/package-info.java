/** Sends the clients of a following listener to whichever cluster writes. */
package io.twinlog.agent.follow;
