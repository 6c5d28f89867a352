package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Broker;
import java.io.IOException;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.network.ListenerName;
import org.jspecify.annotations.Nullable;

/** A refused login is fatal to a client. So a following listener whose users may be stale closes the connection instead. */
public final class Logins {
    private Logins() {}

    public static @Nullable Throwable softened(ListenerName listener, @Nullable Throwable failure) {
        Broker broker = Broker.running();
        return failure instanceof SaslAuthenticationException
                        && broker != null
                        && broker.service(Following.class).isOutOfTouch(listener.value())
                ? new IOException("The login failed, and only the writer can refuse it for good", failure)
                : failure;
    }

    @SuppressWarnings("UnusedVariable")
    static final class Token {
        @Advice.OnMethodExit(onThrowable = Throwable.class)
        static void exit(
                @Advice.FieldValue("listenerName") ListenerName listener,
                @Advice.Thrown(readOnly = false) @Nullable Throwable failure) {
            failure = softened(listener, failure);
        }
    }
}
