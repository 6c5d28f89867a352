package io.twinlog.agent.call;

import org.apache.kafka.common.requests.RequestContext;
import org.jspecify.annotations.Nullable;

/**
 * Who made a call.
 *
 * @param principal the user, also when a broker passed the call on
 * @param context the connection that the call came on; null if it came from this node
 */
public record Caller(String principal, @Nullable RequestContext context) {}
