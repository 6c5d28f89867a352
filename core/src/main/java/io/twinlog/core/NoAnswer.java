package io.twinlog.core;

/** A call whose outcome is unknown, or that may work later. */
public final class NoAnswer extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public NoAnswer(String message) {
        super(message);
    }
}
