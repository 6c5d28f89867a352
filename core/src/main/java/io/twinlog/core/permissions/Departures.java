package io.twinlog.core.permissions;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.StateCodec;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What this cluster's links covered before each change or deletion, oldest first. Era N ends with departure N. */
public record Departures(List<Departure> all) {
    /** They are stored like a link's attachment. */
    public static final String OWNER = StateCodec.CLUSTER;

    public static final String KEY = "departures";
    public static final Departures NONE = new Departures(List.of());

    /** @param keepsGrants false where a standby's link only changed, since a wide pattern would open its future topics */
    public record Departure(LinkSpec link, boolean keepsGrants) {}

    /** @param next null if the link is deleted */
    public static boolean follow(Link current, @Nullable Link next) {
        return next == null || !names(current.spec()).equals(names(next.spec()));
    }

    private static List<?> names(LinkSpec link) {
        return List.of(link.topics(), link.groups(), link.principals());
    }

    public Departures and(LinkSpec former, boolean keepsGrants) {
        return new Departures(Stream.concat(all.stream(), Stream.of(new Departure(former, keepsGrants)))
                .toList());
    }

    public int era() {
        return all.size();
    }
}
