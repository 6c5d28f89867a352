package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Packet;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The answer to a call on the wire: a body, or else an error that is a refusal or may pass.
 *
 * @param misdirected whether it is refused because another cluster got it
 * @param unfit whether the refusal is an {@link Unfit}
 * @param code a refusal's {@link ErrorCode}
 */
public record Reply(
        byte @Nullable [] body,
        @Nullable String error,
        boolean refused,
        boolean misdirected,
        boolean unfit,
        @Nullable String code) {
    private static final ClassValue<Class<?>> ANSWER_TYPES = new ClassValue<>() {
        @Override
        protected Class<?> computeValue(Class<?> call) {
            for (Type type : call.getGenericInterfaces()) {
                if (type instanceof ParameterizedType generic && generic.getRawType() == Call.class) {
                    return (Class<?>) generic.getActualTypeArguments()[0];
                }
            }
            throw new IllegalArgumentException(call + " must implement Call directly");
        }
    };

    public Reply(byte @Nullable [] body, @Nullable String error, boolean refused) {
        this(body, error, refused, false);
    }

    public Reply(byte @Nullable [] body, @Nullable String error, boolean refused, boolean misdirected) {
        this(body, error, refused, misdirected, false, null);
    }

    public static Class<?> answerType(Class<?> call) {
        return ANSWER_TYPES.get(call);
    }

    public static Reply of(Object answer) {
        return new Reply(Packet.write(answer), null, false);
    }

    public static Reply failed(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        return new Reply(
                null,
                Futures.message(failure),
                cause instanceof Refusal,
                Refusal.has(cause, ErrorCode.PEER_REPLACED),
                cause instanceof Unfit,
                cause instanceof Refusal refusal ? refusal.code() : null);
    }

    /** The answer, or the failure thrown. */
    @SuppressWarnings("unchecked")
    public <R> R open(Call<R> call) {
        if (body == null) {
            String text = String.valueOf(error);
            if (!refused) {
                throw new NoAnswer(text);
            }
            throw unfit
                    ? new Unfit(text)
                    : Unsupported.orOther(Objects.requireNonNullElse(code, ErrorCode.REFUSED), text);
        }
        return (R) Packet.read(body, answerType(call.getClass()));
    }
}
