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

    /** Whether this cluster's copy of a topic, or of a shadow, has stopped mirroring in order to leave the link. */
    public boolean releases(String topic) {
        Change change = state.change();
        return change != null
                && state.releasing()
                && (change.kind() == Change.Kind.DELETE
                        || (spec.coversTopic(topic) && !change.spec().coversTopic(topic)));
    }

    /** Names this exact state of the link. */
    public LinkVersion at() {
        return new LinkVersion(spec.name(), spec.id(), state.version());
    }
}
