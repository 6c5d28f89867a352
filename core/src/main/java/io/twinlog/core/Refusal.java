package io.twinlog.core;

/** A request that was understood and declined. The message is one sentence for the user: the cause and the next step. */
public class Refusal extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public Refusal(String message) {
        super(message);
    }
}
