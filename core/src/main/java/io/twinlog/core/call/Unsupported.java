package io.twinlog.core.call;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;

/** A call that the other node's release does not have. It had no effect. */
public final class Unsupported extends Refusal {
    private static final long serialVersionUID = 1L;

    private Unsupported(String message) {
        super(ErrorCode.UNSUPPORTED, message);
    }

    /** @param server "node" or "witness" */
    public static Unsupported by(String server, String call, String remedy) {
        return new Unsupported("This " + server + " does not serve " + call + "; " + remedy + ".");
    }

    /** The first protocol marks this refusal only by its opening words, so they never change. */
    static Refusal orOther(String code, String refusal) {
        return refusal.matches("This (node|witness) does not serve .*")
                ? new Unsupported(refusal)
                : new Refusal(code, refusal);
    }
}
