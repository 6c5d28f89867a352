package io.twinlog.core.receipts;

/** How far a standby is behind, and how that changes. The three amounts have one unit. */
public record CatchUp(double backlog, double writtenPerS, double copiedPerS) {
    public static CatchUp of(double backlog, double writtenPerS, double copiedPerS) {
        return new CatchUp(backlog, writtenPerS, copiedPerS);
    }
}
