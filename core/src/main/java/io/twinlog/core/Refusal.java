package io.twinlog.core;

/** A request that was understood and declined. The message is one sentence for the user: the cause and the next step. */
public class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final String code;

    public Refusal(String message) {
        this(ErrorCode.REFUSED, message);
    }

    /** @param code an {@link ErrorCode} */
    public Refusal(String code, String message) {
        super(message);
        this.code = code;
    }

    /** Whether a call failed with a refusal that has this code. */
    public static boolean has(Throwable failure, String code) {
        return Futures.cause(failure) instanceof Refusal refusal && refusal.code.equals(code);
    }

    public String code() {
        return code;
    }
}
