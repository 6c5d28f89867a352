package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.sync.AccessEntry.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Judges what a user may do, and not what is stored. */
class ReachTest {
    private static final List<String> NAMES = List.of("a", "b", "c", "own");

    /** One cluster's copy of a wildcard ACL, while the other cluster changes it and the link changes. */
    private static final class Copy {
        Permission held;
        Reach reach;

        Copy(String permission, boolean madeHere, LinkSpec link) {
            held = acl(permission).with(madeHere ? "" : null, Stamp.NONE);
            reach = new Reach(List.of(link), Departures.NONE);
        }

        void arrive(boolean exists) {
            if (exists != (held.exists() && !held.stamp().lifted())) {
                held = reach.onArrival(held.with(exists ? "" : null, held.stamp()), held);
            }
        }

        /** The controller notes a departure only while it has a narrowed ACL. */
        void relink(List<LinkSpec> links, boolean keepsGrants) {
            Departures departures = reach.departures();
            for (LinkSpec former : held.exists() && held.stamp().narrowed() ? reach.links() : List.<LinkSpec>of()) {
                departures = departures.and(former, keepsGrants);
            }
            reach = new Reach(links, departures);
        }

        boolean isLinked(String name) {
            return reach.links().stream().anyMatch(link -> link.coversTopic(name));
        }

        boolean applies(String name) {
            return held.exists() && reach.of(held, name) == Reach.Verdict.APPLIES;
        }

        boolean allows(String name) {
            return applies(name) != held.entry().denies();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALLOW", "DENY"})
    void linkedNamesFollowTheOtherClusterAndNothingEverOpensAnUnlinkedOne(String permission) {
        for (int seed = 0; seed < 3_000; seed++) {
            Random random = new Random(seed);
            boolean exists = random.nextBoolean();
            Copy copy = new Copy(permission, exists, someLink(random));
            for (int step = 0; step < 20; step++) {
                List<String> refused =
                        NAMES.stream().filter(name -> !copy.allows(name)).toList();
                List<String> applied = NAMES.stream().filter(copy::applies).toList();
                boolean onWriter = false;
                if (!copy.reach.links().isEmpty() && random.nextBoolean()) {
                    exists = !exists;
                    copy.arrive(exists);
                } else {
                    onWriter = random.nextBoolean();
                    List<LinkSpec> links = random.nextInt(5) == 0 ? List.of() : List.of(someLink(random));
                    List<String> foretold = links.stream()
                            .flatMap(link -> copy.reach.wouldOpen(copy.held, link, NAMES).stream())
                            .toList();
                    copy.relink(links, onWriter);
                    if (copy.held.entry().denies()) {
                        assertThat(refused.stream().filter(copy::allows))
                                .as("seed " + seed + ", step " + step)
                                .containsExactlyElementsOf(foretold);
                    }
                }
                for (String name : NAMES) {
                    String what = "seed " + seed + ", step " + step + ", " + name;
                    if (copy.isLinked(name)) {
                        assertThat(copy.applies(name)).as(what).isEqualTo(exists);
                    } else if (onWriter) {
                        assertThat(copy.applies(name)).as(what).isEqualTo(applied.contains(name));
                    } else if (refused.contains(name)) {
                        assertThat(copy.allows(name)).as(what).isFalse();
                    }
                }
            }
        }
    }

    @Test
    void aLinkOfEverythingLeavesNothingOfALiftedDenial() {
        Copy copy = new Copy("DENY", true, link(NameFilter.ALL, NameFilter.ALL));
        copy.arrive(false);
        assertThat(copy.held.exists()).isFalse();
    }

    @Test
    void aLiftedDenialOfGroupsStandsInTheWayOfAPatternThatMayMatchThem() {
        Permission denial = new Permission(
                Kind.ACL,
                List.of("User:alice", "DENY", "READ", "GROUP", "PREFIXED", "hr.", "*"),
                "",
                Stamp.NONE.liftedIn(0));
        Reach reach = new Reach(List.of(ofGroups("hr\\.eu.*")), Departures.NONE);

        assertThat(reach.wouldOpen(denial, ofGroups("hr.*"), NAMES)).containsExactly("hr.*");
        assertThat(reach.wouldOpen(denial, ofGroups("hr\\.eu.*"), NAMES)).isEmpty();
        assertThat(reach.wouldOpen(denial, ofGroups("pay.*"), NAMES)).isEmpty();
    }

    private static LinkSpec ofGroups(String pattern) {
        return link(NameFilter.ALL, new NameFilter(List.of(pattern), List.of()));
    }

    @Test
    void kafkasOwnTopicsGoOnlyWithALinkOfAllGroups() {
        for (NameFilter groups : List.of(NameFilter.ALL, new NameFilter(List.of("eu.*"), List.of()))) {
            Copy copy = new Copy("ALLOW", false, link(NameFilter.ALL, groups));
            copy.arrive(true);
            assertThat(copy.allows("__consumer_offsets")).isEqualTo(groups.equals(NameFilter.ALL));
        }
    }

    private static LinkSpec someLink(Random random) {
        List<String> topics = new ArrayList<>(List.of("a", "b", "c"));
        topics.removeIf(name -> random.nextBoolean());
        return link(new NameFilter(topics, List.of()), NameFilter.ALL);
    }

    private static LinkSpec link(NameFilter topics, NameFilter groups) {
        return new LinkSpec(
                "main", new UUID(0, 0), "peer", List.of(), "", topics, groups, NameFilter.ALL, List.of(), 0, false);
    }

    private static Permission acl(String permission) {
        return new Permission(
                Kind.ACL, List.of("User:alice", permission, "READ", "TOPIC", "LITERAL", "*", "*"), "", Stamp.NONE);
    }
}
