package io.twinlog.core.mirror;

/**
 * What a copy must do before it can go on from its source.
 *
 * @param keepBelow where its suffix starts; its end if it has none
 * @param restart why it must also be emptied and begin again at the source's start, if it must
 */
public record Alignment(long keepBelow, Restart restart) {
    public enum Restart {
        NONE,
        /** Without its suffix, it holds nothing that the source still has. */
        EMPTY,
        /** The source has deleted records that were never copied. */
        GAP,
        /** The source has compacted records that were never copied, and a tombstone or marker may be gone. */
        SOURCE_CLEANED,
        /** The copy was compacted on the strength of its suffix, and older values may be gone. */
        COPY_CLEANED,
        /** A replica of the copy lacks the first records that the source needs. */
        HEAD,
        /** The copy has uploaded records that it must drop, or has a hole between its tiers. */
        UPLOADED
    }

    /**
     * A log as one replica holds it.
     *
     * @param cleanedBelow how far compaction has read it; 0 if it never has
     * @param conflict where its records contradict the other log although the epochs agree; NO_CONFLICT if nowhere
     */
    public record Log(Lineage lineage, long cleanedBelow, long conflict) {
        public static final long NO_CONFLICT = Long.MAX_VALUE;
    }

    /**
     * @param sourceBand the band that the source writes
     * @param sourceCut where the source began that band; -1 if unknown. It tells once retention has erased the lineage.
     */
    public static Alignment of(Log copy, Log source, int sourceBand, long sourceCut) {
        Lineage own = copy.lineage();
        long keepBelow = Math.min(own.sharedEnd(source.lineage()), Math.min(copy.conflict(), source.conflict()));
        if (sourceCut >= 0 && !own.isEmpty() && own.startOfBand(sourceBand) == own.end()) {
            keepBelow = Math.min(keepBelow, sourceCut);
        }
        return new Alignment(keepBelow, restart(copy, source, keepBelow));
    }

    private static Restart restart(Log copy, Log source, long keepBelow) {
        long sourceStart = source.lineage().start();
        if (keepBelow < sourceStart) {
            return Restart.GAP;
        }
        if (keepBelow <= copy.lineage().start()) {
            return keepBelow == sourceStart || keepBelow == copy.lineage().end() ? Restart.NONE : Restart.EMPTY;
        }
        if (keepBelow == sourceStart) {
            // The source may start inside a batch, which only an empty log can take.
            return keepBelow < copy.lineage().end() ? Restart.EMPTY : Restart.NONE;
        }
        if (keepBelow < copy.lineage().end() && copy.cleanedBelow() > keepBelow) {
            return Restart.COPY_CLEANED;
        }
        return source.cleanedBelow() > keepBelow ? Restart.SOURCE_CLEANED : Restart.NONE;
    }
}
