package io.twinlog.core;

/** What scripts tell failures by. They are text, so that one from a later release passes through, and they never change. */
public final class ErrorCode {
    /** Any refusal that has no code of its own. */
    public static final String REFUSED = "refused";

    public static final String NO_ANSWER = "no-answer";
    public static final String WRONG_USAGE = "wrong-usage";
    public static final String BAD_FILE = "bad-file";
    public static final String UNEXPECTED = "unexpected";
    public static final String UNSUPPORTED = "unsupported";
    public static final String NOT_AUTHORIZED = "not-authorized";
    public static final String NO_SUCH_LINK = "no-such-link";
    public static final String NOT_READY = "not-ready";
    public static final String NOT_LOSSLESS = "not-lossless";
    public static final String WRITER_ALIVE = "writer-alive";
    public static final String IN_USE = "in-use";
    public static final String WOULD_DISCARD = "would-discard";
    public static final String REPLACED = "replaced";
    public static final String PEER_REPLACED = "peer-replaced";

    private ErrorCode() {}
}
