package io.twinlog.core.link;

/** A link as the metadata log holds it. */
public record Link(LinkSpec spec, LinkState state) {
    public String name() {
        return spec.name();
    }

    public Phase phase() {
        return state.phase();
    }

    public int generation() {
        return state.generation();
    }

    /** Names this exact state of the link. */
    public LinkVersion at() {
        return new LinkVersion(spec.name(), spec.id(), state.version());
    }
}
