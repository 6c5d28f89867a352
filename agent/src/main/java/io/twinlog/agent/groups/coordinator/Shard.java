package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.OffsetMetadataManager;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/**
 * One link's groups in one partition of the local group coordinator. It is valid only inside one operation of that
 * coordinator, where nothing else runs: so each check and the write that follows it are one step.
 */
public final class Shard {
    /** Names, among the marks, a group that has run on the standby. */
    private static final String LOCAL = "local:";

    private final GroupCoordinatorShard shard;
    private final GroupMetadataManager groups;
    private final OffsetMetadataManager offsets;
    private final LinkView view;
    private final Link link;
    private final String marks;

    public Shard(GroupCoordinatorShard shard, LinkView view, Link link) {
        this.shard = shard;
        this.groups = CoordinatorInternals.groups(shard);
        this.offsets = CoordinatorInternals.offsets(shard);
        this.view = view;
        this.link = link;
        this.marks = GroupMark.group(link.spec());
    }

    public Link link() {
        return link;
    }

    /** The cuts that began this generation; null if this cluster was not promoted to write it. */
    public static @Nullable Cuts cuts(LinkView view, Link link) {
        return view.cuts(link).orElse(null);
    }

    public @Nullable Cuts cuts() {
        return cuts(view, link);
    }

    /** Whether the topic is leaving its link, so that its copy has stopped and is being cut. */
    public boolean releases(Slot slot) {
        Link its = view.linkOfTopic(slot.topic());
        return its != null && its.releases(slot.topic());
    }

    boolean anyLinkFailedOver() {
        return view.links().stream()
                .anyMatch(each -> view.cuts(each).filter(Cuts::lossy).isPresent());
    }

    /** Whether a flip may have cut what the link's groups read: its own topics, or those of a link on the same listener. */
    public static boolean readsCutLogs(LinkView view, Link link) {
        return view.followsFlip(link) || view.shared().stream().anyMatch(followed -> followed.includes(link));
    }

    /** This coordinator as each other link of this one's listeners sees it. */
    public List<Shard> neighbours() {
        return view.neighbours(link).stream()
                .map(other -> new Shard(shard, view, other))
                .toList();
    }

    /** Whether the topic is in the link, or in one that shares a listener with it. */
    public static boolean reaches(LinkView view, Link link, String topic) {
        return link.spec().coversTopic(topic)
                || view.shared().stream()
                        .anyMatch(followed -> followed.includes(link) && followed.includes(view.linkOfTopic(topic)));
    }

    public boolean reaches(Slot slot) {
        return reaches(view, link, slot.topic());
    }

    /** Whether a neighbour's lossy failover is cutting the topic, or has yet to lower this coordinator's offsets there. */
    public boolean awaitsNeighbour(String topic) {
        Shard its = view.shared().isEmpty() || !reaches(view, link, topic) ? null : ofTopic(topic);
        return its != null && its != this && view.ends(its.link, Ending::lossy) && its.access() == GroupAccess.CLOSED;
    }

    /** Whether a consumer group's members ask for a topic of that link, or it has a partition or an offset in one. */
    public boolean reads(String group, Link of) {
        Stream<Slot> slots = Stream.concat(holders(group).keySet().stream(), slots(group).stream());
        return Stream.concat(Subscriptions.of(group(group)), slots.map(Slot::topic))
                .anyMatch(topic -> !topic.equals(Subscriptions.ANY) && of.spec().coversTopic(topic));
    }

    /** The latest generation whose records this cluster's log of the topic holds, with none behind them that it has cut off. */
    public int generationOf(Slot slot) {
        Link its = Objects.requireNonNullElse(view.linkOfTopic(slot.topic()), link);
        return its.phase() == Phase.REJOINING ? Math.max(0, its.generation() - 1) : its.generation();
    }

    public boolean readsCutLogs() {
        return readsCutLogs(view, link);
    }

    /** See {@link LinkView#followsFlip}. */
    public boolean followsFlip() {
        return view.followsFlip(link);
    }

    public GroupAccess access() {
        return GroupAccess.of(link, cuts() != null, mark());
    }

    public @Nullable GroupMark mark() {
        return GroupMark.of(offset(marks, GroupMark.SLOT));
    }

    /** The latest failover on either cluster. */
    public GroupMark.@Nullable Failover failover() {
        GroupMark mark = mark();
        return mark == null ? null : mark.failover();
    }

    /** The same, while its members may still be on their way back. */
    public GroupMark.@Nullable Failover recentFailover() {
        GroupMark.Failover failover = failover();
        return failover != null && failover.isRecent(System.currentTimeMillis()) ? failover : null;
    }

    /** The latest failover of the topic's link. Where that is the standby, only this link's note tells. */
    public GroupMark.@Nullable Failover failoverOf(String topic) {
        Shard its = ofTopic(topic);
        GroupMark.Failover marked = its == null ? null : its.failover();
        return its == null || its == this || marked != null ? marked : notes().answered(its.link);
    }

    /** The latest failover that has dismissed members of the link's groups: its own, or a neighbour's. */
    public GroupMark.@Nullable Failover dismissal() {
        return Stream.concat(Stream.of(failover()), neighbours().stream().map(other -> notes().answered(other.link)))
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(GroupMark.Failover::wallMillis))
                .orElse(null);
    }

    /** The same, while its members may still be on their way back. */
    public GroupMark.@Nullable Failover recentDismissal() {
        GroupMark.Failover failover = dismissal();
        return failover != null && failover.isRecent(System.currentTimeMillis()) ? failover : null;
    }

    public Notes notes() {
        return new Notes(this);
    }

    public boolean takesNotes() {
        return access() == GroupAccess.OPEN;
    }

    /** This coordinator as the link sees it that has the topic; null if none has. */
    public @Nullable Shard ofTopic(String topic) {
        return of(view.linkOfTopic(topic));
    }

    /** The same for the link that has the group. */
    @Nullable
    Shard ofGroup(String group) {
        return of(view.linkOfGroup(ShareOffsets.owner(group)));
    }

    public @Nullable Shard of(@Nullable Link other) {
        return other == null ? null : other.name().equals(link.name()) ? this : new Shard(shard, view, other);
    }

    public CoordinatorRecord marking(GroupMark mark) {
        return GroupRecords.offset(marks, GroupMark.SLOT, mark.toCommit(System.currentTimeMillis()));
    }

    /** A record that changes nothing. */
    CoordinatorRecord nothing() {
        return GroupRecords.deletion(marks, new Slot("nothing", 0));
    }

    public boolean covers(String group) {
        return !GroupMark.isReserved(group) && ofGroup(group) == this;
    }

    public boolean covers(Slot slot) {
        return link.spec().coversTopic(slot.topic());
    }

    /** Whether an offset there means the same on both clusters: its topic is in this link, or in another of the pair. */
    public boolean carries(Slot slot) {
        Link its = covers(slot) ? link : view.linkOfTopic(slot.topic());
        return its != null && its.spec().peerClusterId().equals(link.spec().peerClusterId());
    }

    /** The groups of every link, and of none. */
    public List<String> allNames() {
        return groups.groupIds().stream()
                .filter(name -> !GroupMark.isReserved(name))
                .toList();
    }

    public List<String> names() {
        return groups.groupIds().stream().filter(this::covers).toList();
    }

    public @Nullable Group group(String name) {
        return groups.groupIds().contains(name) ? groups.group(name) : null;
    }

    /** The standby holds no mirrored members, so any that it has have joined here. A share group is never touched. */
    public boolean isLive(String name) {
        Group group = group(name);
        return group != null && (!group.isEmpty() || isShareGroup(name));
    }

    /** The partitions that a share group has been given, if their topics still exist. */
    public Map<PartitionId, Slot> sharePartitions(String name) {
        Map<PartitionId, Slot> slots = new HashMap<>();
        shard.initializedShareGroupPartitions(name).forEach((topicId, indexes) -> {
            TopicImage topic = view.image().topics().getTopic(topicId);
            if (topic != null) {
                indexes.forEach(index ->
                        slots.put(new PartitionId(LinkView.id(topicId), index), new Slot(topic.name(), index)));
            }
        });
        return slots;
    }

    /** Kafka deletes a share group's state first, and then whatever group has its name. */
    public boolean isDeletingShareState(String name) {
        return CoordinatorInternals.isDeletingShareState(groups, name);
    }

    public boolean isShareGroup(String name) {
        Group group = group(name);
        return group != null && group.type() == Group.GroupType.SHARE;
    }

    /** Whether the group ran on the standby, so that its offsets are no copies. */
    public boolean isLocal(String group) {
        return offset(marks, localSlot(group)) != null;
    }

    public boolean isCopy(String group) {
        return !isLocal(group) && slots(group).stream().anyMatch(this::covers);
    }

    /** Whether a flip leaves the group's members where they are: it is this cluster's own, or reads no linked topic. */
    public boolean stays(String group) {
        return isLocal(group) || isUnlinked(group, Stream.empty());
    }

    /** Whether the group has topics, with these too, and none of them crosses. Its name alone does not make it the link's. */
    public boolean isUnlinked(String group, Stream<String> more) {
        return areUnlinked(Stream.concat(more, Subscriptions.of(group(group))), () -> slots(group));
    }

    /** The same for one of the other cluster. */
    public boolean isUnlinked(WriterGroup<CoordinatorRecord> group) {
        return areUnlinked(group.membership().stream().flatMap(Subscriptions::of), group.offsets()::keySet);
    }

    private boolean areUnlinked(Stream<String> subscribed, Supplier<Collection<Slot>> committed) {
        if (link.spec().topics().equals(NameFilter.ALL)) {
            return false;
        }
        List<Slot> topics = subscribed.map(topic -> new Slot(topic, 0)).toList();
        if (topics.stream().anyMatch(slot -> slot.topic().equals(Subscriptions.ANY) || carries(slot))) {
            return false;
        }
        Collection<Slot> slots = committed.get();
        return !(topics.isEmpty() && slots.isEmpty()) && slots.stream().noneMatch(this::carries);
    }

    public boolean follows(AuthorizableRequestContext client) {
        return link.spec().followingListeners().stream().anyMatch(client.listenerName()::equalsIgnoreCase);
    }

    public List<String> localGroups() {
        return localGroups(slots(marks));
    }

    /** @param marks where either cluster's reserved group has offsets */
    public static List<String> localGroups(Collection<Slot> marks) {
        return marks.stream()
                .map(Slot::topic)
                .filter(name -> name.startsWith(LOCAL))
                .map(name -> name.substring(LOCAL.length()))
                .toList();
    }

    public CoordinatorRecord markingLocal(String group) {
        return GroupRecords.offset(
                marks,
                localSlot(group),
                new Commit(new Position(0, -1), "", System.currentTimeMillis(), -1, Commit.NO_TOPIC_ID));
    }

    public CoordinatorRecord unmarkingLocal(String group) {
        return GroupRecords.deletion(marks, localSlot(group));
    }

    private static Slot localSlot(String group) {
        return new Slot(LOCAL + group, 0);
    }

    /** Where the group has an offset, committed or in an open transaction. */
    public List<Slot> slots(String group) {
        List<CoordinatorRecord> unused = new ArrayList<>();
        // Despite its name this only lists the tombstones that would do it.
        offsets.deleteAllOffsets(group, unused);
        return unused.stream()
                .map(record -> GroupRecords.slot((OffsetCommitKey) record.key()))
                .toList();
    }

    public @Nullable Commit offset(String group, Slot slot) {
        OffsetAndMetadata stored = CoordinatorInternals.offset(offsets, group, slot);
        return stored == null ? null : GroupRecords.commit(stored);
    }

    public Map<Slot, Commit> offsets(String group) {
        Map<Slot, Commit> committed = new HashMap<>();
        slots(group).forEach(slot -> committed.compute(slot, (same, none) -> offset(group, slot)));
        return committed;
    }

    public boolean inTransaction(String group, Slot slot) {
        return CoordinatorInternals.inTransaction(offsets, group, slot);
    }

    /** The producers whose open transactions hold offsets of the link. */
    public Set<Long> openProducers() {
        return CoordinatorInternals.openProducers(
                offsets, (group, topic) -> covers(group) && covers(new Slot(topic, 0)));
    }

    /** The groups in which an open transaction holds an offset of such a group and topic. */
    public Set<String> groupsInTransactions(BiPredicate<String, String> such) {
        Set<String> found = new HashSet<>();
        CoordinatorInternals.openProducers(offsets, (group, topic) -> such.test(group, topic) && found.add(group));
        return found;
    }

    /** Whether the group takes no commits, since it is changing links. */
    public boolean isMoving(String group) {
        return view.closesGroup(group);
    }

    /** The topics that its members name. */
    public Stream<String> subscriptions(String group) {
        return Subscriptions.of(group(group)).filter(topic -> !topic.equals(Subscriptions.ANY));
    }

    public boolean precedesMark(String group, Slot slot) {
        OffsetAndMetadata stored = CoordinatorInternals.offset(offsets, group, slot);
        return stored != null && precedesMark(stored.recordOffset);
    }

    public boolean precedesMark(long logOffset) {
        OffsetAndMetadata mark = CoordinatorInternals.offset(offsets, marks, GroupMark.SLOT);
        return mark != null && logOffset < mark.recordOffset;
    }

    /** Whether a log that ended there would lack some of this writer's settlement, whose mark comes last. */
    public boolean isUnsettledAt(long logEnd) {
        return link.phase().writerSide() && cuts() != null && precedesMark(logEnd - 1);
    }

    /** Null if this cluster has no such topic, or has another than the one with that ID. */
    public @Nullable PartitionId partition(Slot slot, UUID topicId) {
        TopicImage topic = view.image().topics().getTopic(slot.topic());
        if (topic == null) {
            return null;
        }
        UUID id = LinkView.id(topic.id());
        return topicId.equals(Commit.NO_TOPIC_ID) || topicId.equals(id) ? new PartitionId(id, slot.partition()) : null;
    }

    /** Removes a group and its members, but not its offsets. */
    public void remove(String name, List<CoordinatorRecord> records) {
        Group group = group(name);
        if (group != null) {
            sessions().end(group);
            groups.createGroupTombstoneRecordsAndCancelTimers(group, records);
        }
    }

    public Sessions sessions() {
        return new Sessions(shard);
    }

    public Map<Slot, String> holders(String group) {
        return Memberships.holders(group(group), view.image().topics());
    }

    public WriterGroup.Members members(WriterGroup<CoordinatorRecord> group) {
        return Memberships.read(group.membership(), view.image().topics());
    }
}
