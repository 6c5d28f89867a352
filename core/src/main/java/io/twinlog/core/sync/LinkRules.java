package io.twinlog.core.sync;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Shadow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What makes a link impossible. Each check throws a {@link Refusal}. */
public final class LinkRules {
    private LinkRules() {}

    /**
     * The controller's rule for a link's next state. Names are checked when they are first claimed, while a refusal can
     * still end the change, and again when they become the link's, since topics are created meanwhile.
     */
    public static void checkNames(
            @Nullable Link current, Link next, Collection<Link> links, Collection<String> topics) {
        for (LinkSpec wanted : newClaims(current, next)) {
            checkOverlap(wanted, next.spec().peerClusterId(), links, topics);
            checkUnclaimed(wanted, links, topics);
        }
        if (current != null && !current.spec().topics().equals(next.spec().topics())) {
            checkOverlap(next.spec(), links, topics);
        }
        checkListeners(current, next, links);
    }

    /** A standby has agreed by its claim, and must be able to copy whatever its writer has stored. */
    private static void checkListeners(@Nullable Link current, Link next, Collection<Link> links) {
        Set<String> gained = listeners(next);
        if (current != null) {
            gained.removeAll(listeners(current));
            if (!current.state().inOffice()) {
                gained.removeAll(ClosedListeners.following(next.spec()));
            }
        }
        for (Link other : links) {
            for (String listener : listeners(other)) {
                if (gained.contains(listener)
                        && !other.spec().id().equals(next.spec().id())) {
                    checkSharing(following(next, listener), following(other, listener), listener);
                }
            }
        }
    }

    /** The link's settings once the listener follows it. */
    private static LinkSpec following(Link link, String listener) {
        return Stream.concat(Stream.of(link.spec()), link.claims().stream())
                .filter(spec -> ClosedListeners.following(spec).contains(listener))
                .findFirst()
                .orElseThrow();
    }

    /** For two links that one listener is to follow. */
    public static void checkSharing(LinkSpec spec, LinkSpec other, String listener) {
        String refused =
                "Links '" + spec.name() + "' and '" + other.name() + "' cannot share listener " + listener + ", since ";
        if (!spec.peerClusterId().equals(other.peerClusterId())) {
            throw new Refusal(refused + "they lead to different clusters; give each a listener of its own.");
        }
        if (spec.takesOtherIds() && other.takesOtherIds()) {
            throw new Refusal(refused + "both would have every transactional ID; name those of '" + spec.name()
                    + "' with --transactional-ids, or give '' if it has no transactions.");
        }
        if (!spec.takesOtherIds() && !other.takesOtherIds() && overlap(spec.ids(), other.ids())) {
            throw new Refusal(refused + "some transactional IDs match both; change --transactional-ids.");
        }
    }

    /** Those that follow a link, and those that it has claimed. */
    private static Set<String> listeners(Link link) {
        return Stream.concat(Stream.of(link.spec()), link.claims().stream())
                .flatMap(spec -> ClosedListeners.following(spec).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The settings with more topics or groups that a link's next state is the first to ask for. */
    public static List<LinkSpec> newClaims(@Nullable Link current, Link next) {
        return current == null
                ? List.of(next.spec())
                : next.claims().stream()
                        .filter(claim -> !current.claims().contains(claim))
                        .filter(claim -> !claim.topics().isWithin(current.spec().topics())
                                || !claim.groups().isWithin(current.spec().groups()))
                        .toList();
    }

    private static void checkUnclaimed(LinkSpec spec, Collection<Link> links, Collection<String> topics) {
        for (Link other : links) {
            if (!other.spec().id().equals(spec.id())
                    && other.claims().stream().anyMatch(claim -> overlap(spec, claim, topics))) {
                throw new Refusal("Link " + other.name() + " is being given some of the same topics or groups;"
                        + " exclude them, or try again when 'twinlog status' shows that its change has ended.");
            }
        }
    }

    public static boolean overlap(LinkSpec one, LinkSpec other, Collection<String> topics) {
        return overlap(one.topics(), other.topics())
                || overlap(one.groups(), other.groups())
                || topics.stream().anyMatch(topic -> one.coversTopic(topic) && other.coversTopic(topic));
    }

    /**
     * No topic or group may belong to two links. Whether two patterns overlap is only known for the names at hand, so
     * the controller also refuses a new topic that two links would cover.
     */
    public static void checkOverlap(LinkSpec spec, Collection<Link> links, Collection<String> topics) {
        checkOverlap(spec, spec.peerClusterId(), links, topics);
    }

    /** @param peer is apart, since a standby's claims are in its writer's terms */
    private static void checkOverlap(LinkSpec spec, String peer, Collection<Link> links, Collection<String> topics) {
        for (Link other : links) {
            if (other.spec().id().equals(spec.id())) {
                continue;
            }
            if (other.name().equals(spec.name())) {
                throw new Refusal("There is already a link named '" + spec.name()
                        + "'; choose another name, or delete that link first.");
            }
            List<String> both = topics.stream()
                    .filter(spec::coversTopic)
                    .filter(other.spec()::coversTopic)
                    .toList();
            if (!both.isEmpty() && !other.spec().peerClusterId().equals(peer)) {
                throw new Refusal(
                        "Link " + other.name() + " already joins " + Names.some(both) + " to cluster "
                                + other.spec().peerClusterId()
                                + ", and chains of three clusters are not supported; exclude those topics, or delete that link first.");
            }
            if (!both.isEmpty() || overlap(spec.topics(), other.spec().topics())) {
                throw new Refusal("Link " + other.name() + " already covers "
                        + (both.isEmpty() ? "topics of this pattern" : Names.some(both))
                        + "; exclude them from one of the two links.");
            }
            if (overlap(spec.groups(), other.spec().groups())) {
                throw new Refusal("Link " + other.name()
                        + " already covers groups of this pattern; give each link group patterns of its own.");
            }
        }
    }

    /** For two links that are not stored yet. */
    public static boolean overlap(NameFilter one, NameFilter other, Collection<String> names) {
        return overlap(one, other) || names.stream().anyMatch(name -> one.matches(name) && other.matches(name));
    }

    /** Tries a name made from each include pattern, which finds the overlaps of literals, prefixes and suffixes. */
    private static boolean overlap(NameFilter one, NameFilter other) {
        return Stream.concat(one.include().stream(), other.include().stream())
                .map(pattern -> pattern.replace(".*", "x").replace(".+", "x").replace("\\", ""))
                .anyMatch(name -> one.matches(name) && other.matches(name));
    }

    public static List<String> tiered(Catalog catalog) {
        return catalog.topics().stream()
                .filter(TopicSettings::isTiered)
                .map(TopicSpec::name)
                .toList();
    }

    /** For a cluster that links tiered topics. */
    public static void checkUploading(Catalog catalog) {
        List<String> stopped = catalog.topics().stream()
                .filter(topic -> TopicSettings.isTiered(topic)
                        && TopicSettings.isOn(topic.settings().get(TopicSettings.COPY_DISABLED)))
                .map(TopicSpec::name)
                .toList();
        if (!stopped.isEmpty()) {
            throw new Refusal(
                    "A standby could not tier " + Names.some(stopped) + ", which has " + TopicSettings.COPY_DISABLED
                            + "=true; remove that setting, or exclude those topics from the link.");
        }
    }

    public static Refusal standbyCannotTier(String topics) {
        return new Refusal(
                "The standby cannot tier " + topics
                        + "; give it a remote store of its own and the writer's node setting for tiered topics, or exclude those topics from the link.");
    }

    public static void checkSupported(Catalog catalog) {
        List<String> tiered = tiered(catalog);
        if (!tiered.isEmpty()) {
            throw new Refusal("Tiered storage is on for " + Names.some(tiered)
                    + " and cannot be mirrored; exclude those topics from the link.");
        }
    }

    /** The standby may already have a covered topic only if it is a copy of the writer's. */
    public static void checkConflicts(List<LocalCluster.Topic> writer, List<LocalCluster.Topic> standby) {
        Map<String, UUID> ids =
                writer.stream().collect(Collectors.toMap(LocalCluster.Topic::name, LocalCluster.Topic::id));
        List<String> different = new ArrayList<>();
        List<String> extra = new ArrayList<>();
        for (LocalCluster.Topic topic : standby) {
            if (!topic.id().equals(ids.get(topic.name()))) {
                (ids.containsKey(topic.name()) ? different : extra).add(topic.name());
            }
        }
        if (!different.isEmpty()) {
            throw new Refusal(
                    "The standby has its own " + Names.some(different)
                            + ", with another topic ID than the writer's; delete those topics there, or exclude them from the link.");
        }
        if (!extra.isEmpty()) {
            throw new Refusal(
                    "The standby has " + Names.some(extra)
                            + ", which the link would cover but the writer lacks; exclude those topics from the link, or delete them on the standby.");
        }
    }

    /** A group or a transactional ID must belong to the same partition of its coordinator's log on both clusters. */
    public static void checkCoordinators(Shadow shadow, int writerPartitions, int standbyPartitions) {
        if (writerPartitions != standbyPartitions) {
            throw new Refusal(shadow.sourceTopic() + " has " + writerPartitions + " partitions on the writer and "
                    + standbyPartitions + " on the standby; use a standby that was set up with "
                    + partitionsSetting(shadow) + "=" + writerPartitions + ".");
        }
    }

    public static String partitionsSetting(Shadow shadow) {
        return shadow == Shadow.OFFSETS ? "offsets.topic.num.partitions" : "transaction.state.log.num.partitions";
    }
}
