package io.twinlog.core.link;

import java.util.ArrayList;
import java.util.List;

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

    /** The settings that a change under way may give the link. No other link may take their names meanwhile. */
    public List<LinkSpec> claims() {
        List<LinkSpec> claims = new ArrayList<>();
        Change change = state.change();
        if (change != null && change.kind() == Change.Kind.ALTER) {
            claims.add(change.spec());
        }
        if (state.claim() != null) {
            claims.add(state.claim());
        }
        return claims;
    }

    /** Names this exact state of the link. */
    public LinkVersion at() {
        return new LinkVersion(spec.name(), spec.id(), state.version());
    }
}
