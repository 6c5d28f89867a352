package io.twinlog.core.sync;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;

/** Links for tests. */
public final class Fixtures {
    private Fixtures() {}

    public static NameFilter only(String... patterns) {
        return new NameFilter(List.of(patterns), List.of());
    }

    public static LinkSpec spec(String name, String peer, NameFilter topics, NameFilter groups, NameFilter principals) {
        UUID id = UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8));
        return new LinkSpec(
                name,
                id,
                peer,
                List.of("peer:9092"),
                "http://witness",
                topics,
                groups,
                principals,
                List.of(),
                0,
                false);
    }

    public static LinkSpec everything() {
        return spec("main", "peer", NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);
    }

    public static Link link(LinkSpec spec, Phase phase) {
        return new Link(spec, new LinkState(1, phase, 1));
    }
}
