package io.twinlog.core.call;

/** The answer of a call that has nothing to say. */
public record Done() {
    public static final Done DONE = new Done();
}
