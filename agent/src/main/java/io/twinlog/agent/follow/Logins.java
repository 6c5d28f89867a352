package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.nio.ByteBuffer;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.requests.RequestHeader;
import org.jspecify.annotations.Nullable;

/** A refused login is fatal to a client. So a listener whose users may be stale closes the connection instead. */
public final class Logins {
    private Logins() {}

    public static boolean goesUnanswered(ListenerName listener, byte[] request, @Nullable Throwable failure) {
        Broker broker = Broker.running();
        return failure instanceof SaslAuthenticationException
                && broker != null
                && mayBeWrong(broker, listener, request);
    }

    /** To hear from the writer says nothing of its users, which come by way of the driver and the controller. */
    private static boolean mayBeWrong(Broker broker, ListenerName listener, byte[] request) {
        Following following = broker.service(Following.class);
        return following.isOutOfTouch(listener.value())
                || ((following.leadsToPeer(listener.value()) || awaitsUsers(broker.view()))
                        && isApplications(broker, listener, request));
    }

    /** A region that was installed again has no users while it is closed, and gets them as it replaces the standby. */
    private static boolean awaitsUsers(LinkView view) {
        return view.serving().closed()
                || view.links().stream()
                        .map(Link::state)
                        .anyMatch(state -> state.phase() == Phase.REJOINING
                                && state.order() == null
                                && !state.whole()
                                && state.agreement().revision() > 0);
    }

    /** Whoever sets the region up must still hear of a wrong password. */
    private static boolean isApplications(Broker broker, ListenerName listener, byte[] request) {
        var config = broker.server().config();
        return !listener.equals(config.interBrokerListenerName())
                && !config.controllerListenerNames().contains(listener.value())
                && !Clients.isTwinlog(RequestHeader.parse(ByteBuffer.wrap(request)));
    }

    @SuppressWarnings("UnusedVariable")
    static final class Token {
        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(
                @Advice.FieldValue("listenerName") ListenerName listener,
                @Advice.Argument(0) byte[] request,
                @Advice.FieldValue(value = "authenticationFailureSend", readOnly = false) @Nullable Send refusal,
                @Advice.Thrown @Nullable Throwable failure) {
            // Kafka still delays, counts and logs the failure.
            if (goesUnanswered(listener, request, failure)) {
                refusal = null;
            }
        }
    }
}
