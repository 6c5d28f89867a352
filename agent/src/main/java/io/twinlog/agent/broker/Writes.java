package io.twinlog.agent.broker;

import java.lang.reflect.Field;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import kafka.server.KafkaRequestHandler$;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** The {@link Write} of each produce request that is under way. */
public final class Writes {
    private static final Field ANSWERED_AT = Private.field(Request.class, "responseCompleteTimeNanos");

    /** Kafka sets it also where a transaction's write goes on, once its coordinator has answered. */
    private static final ThreadLocal<?> HANDLED = Private.get(
            Private.field(KafkaRequestHandler$.class, "kafka$server$KafkaRequestHandler$$threadCurrentRequest"),
            KafkaRequestHandler$.MODULE$,
            ThreadLocal.class);

    private final Map<Request, Write> underWay = new ConcurrentHashMap<>();

    public Write of(Request request) {
        return underWay.computeIfAbsent(request, Write::new);
    }

    /** The write that this thread of Kafka's is appending; null if it does anything else. */
    public @Nullable Write handled() {
        if (!(HANDLED.get() instanceof Request request) || request.header().apiKey() != ApiKeys.PRODUCE) {
            return null;
        }
        Write known = underWay.get(request);
        return known == null ? new Write(request) : known;
    }

    /** Once no later step needs what it has noted. */
    public Write end(Request request) {
        Write known = underWay.remove(request);
        return known == null ? new Write(request) : known;
    }

    /** Forgets those that have ended without an answer, as by a hang-up. */
    public void sweep() {
        underWay.keySet().removeIf(Writes::hasEnded);
    }

    /** Whether Kafka has been given any request's answer, or told that there is none. */
    public static boolean hasEnded(Request request) {
        return Private.get(ANSWERED_AT, request, Long.class) != -1;
    }
}
