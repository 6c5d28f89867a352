package io.twinlog.core.link;

/**
 * One cluster's durable place in a link.
 *
 * @param version raised at each change of the link; the token of compare-and-set, and of every step
 * @param generation the generation that is being written, or was last
 */
public record LinkState(long version, Phase phase, int generation) {

    /** The band of this cluster's leader epochs. A standby waits in the band that it would write next. */
    public int localBand() {
        return phase.writerSide() ? generation : generation + 1;
    }
}
