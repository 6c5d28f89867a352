package io.twinlog.lab.drill.plan;

import java.util.List;
import java.util.stream.Stream;

/**
 * A transactional pipeline outside the drill's link, on one cluster's direct listeners. Its name is that of its topic,
 * its group and its transactional ID.
 *
 * @param linked whether it is in the second link, which west writes throughout
 * @param protocol its transaction protocol
 */
public record Neighbour(Site site, boolean linked, int protocol) {
    public static final String LINK = "back";
    public static final int PARTITIONS = 2;

    public static List<Neighbour> all() {
        return Stream.of(1, 2)
                .flatMap(protocol -> Stream.of(
                        new Neighbour(Site.EAST, false, protocol),
                        new Neighbour(Site.WEST, false, protocol),
                        new Neighbour(Site.WEST, true, protocol)))
                .toList();
    }

    public String name() {
        return (linked ? LINK : site.toString()) + "_v" + protocol;
    }
}
