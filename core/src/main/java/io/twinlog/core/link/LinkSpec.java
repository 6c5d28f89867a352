package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What the operator chose for a link, as one cluster holds it. It holds no secret.
 *
 * @param id the same on both clusters, and new each time that a link of this name is created
 * @param peerBootstrap where this cluster reaches the other one
 * @param witness the URL at which this cluster reaches the witness
 * @param followingListeners this cluster's listeners whose clients follow the link
 * @param principals whose ACLs, quotas and SCRAM credentials cross over
 * @param throttleBytesPerSecond the limit of catching up, for each broker; 0 for none
 * @param earlier the selections of topics before each addition that has yet to join; empty if there is none
 * @param earlierGroups the selection of groups before the first of those; null if one did more than add names that were new to the standby
 * @param transactionalIds the IDs that it names as its own; null for all that no other link names
 */
public record LinkSpec(
        String name,
        UUID id,
        String peerClusterId,
        List<String> peerBootstrap,
        String witness,
        NameFilter topics,
        NameFilter groups,
        NameFilter principals,
        List<String> followingListeners,
        long throttleBytesPerSecond,
        boolean paused,
        FailoverPolicy failover,
        List<NameFilter> earlier,
        @Nullable NameFilter earlierGroups,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable NameFilter transactionalIds) {
    public LinkSpec {
        transactionalIds = NameFilter.ALL.equals(transactionalIds) ? null : transactionalIds;
        earlier = Objects.requireNonNullElse(earlier, List.of());
        failover = Objects.requireNonNullElse(failover, FailoverPolicy.DEFAULT);
    }

    public LinkSpec(
            String name,
            UUID id,
            String peerClusterId,
            List<String> peerBootstrap,
            String witness,
            NameFilter topics,
            NameFilter groups,
            NameFilter principals,
            List<String> followingListeners,
            long throttleBytesPerSecond,
            boolean paused) {
        this(
                name,
                id,
                peerClusterId,
                peerBootstrap,
                witness,
                topics,
                groups,
                principals,
                followingListeners,
                throttleBytesPerSecond,
                paused,
                FailoverPolicy.DEFAULT,
                List.of(),
                null,
                null);
    }

    public LinkSpec with(FailoverPolicy policy) {
        return with(policy, earlier, earlierGroups, transactionalIds);
    }

    public LinkSpec withEarlier(List<NameFilter> selections, @Nullable NameFilter ofGroups) {
        return with(failover, selections, ofGroups, transactionalIds);
    }

    public LinkSpec withIds(@Nullable NameFilter ids) {
        return with(failover, earlier, earlierGroups, ids);
    }

    private LinkSpec with(
            FailoverPolicy policy,
            List<NameFilter> selections,
            @Nullable NameFilter ofGroups,
            @Nullable NameFilter ids) {
        return new LinkSpec(
                name,
                id,
                peerClusterId,
                peerBootstrap,
                witness,
                topics,
                groups,
                principals,
                followingListeners,
                throttleBytesPerSecond,
                paused,
                policy,
                selections,
                ofGroups,
                ids);
    }

    public NameFilter ids() {
        return Objects.requireNonNullElse(transactionalIds, NameFilter.ALL);
    }

    public boolean takesOtherIds() {
        return transactionalIds == null;
    }

    public boolean namesId(String transactionalId) {
        return transactionalIds != null && transactionalIds.matches(transactionalId);
    }

    public boolean synchronous() {
        return failover.mode() == LinkMode.SYNC;
    }

    public boolean coversAll() {
        return topics.equals(NameFilter.ALL) && groups.equals(NameFilter.ALL);
    }

    public boolean coversTopic(String topic) {
        return !Internal.staysLocal(topic) && topics.matches(topic);
    }

    public boolean hasJoining() {
        return !earlier.isEmpty();
    }

    /** Whether a covered topic is still outside the promise, since its first copy has not ended. */
    public boolean isJoining(String topic) {
        return hasJoining() && coversTopic(topic) && !earlier.stream().allMatch(selection -> selection.matches(topic));
    }

    /** These settings without the topics and groups that are joining, if their addition can be taken back. */
    public Optional<LinkSpec> withdrawn() {
        return hasJoining()
                        && earlierGroups != null
                        && earlier.get(0).isWithin(topics)
                        && earlierGroups.isWithin(groups)
                        && earlier.stream().allMatch(earlier.get(0)::isWithin)
                ? Optional.of(new LinkSpec(
                        name,
                        id,
                        peerClusterId,
                        peerBootstrap,
                        witness,
                        earlier.get(0),
                        earlierGroups,
                        principals,
                        followingListeners,
                        throttleBytesPerSecond,
                        paused,
                        failover,
                        List.of(),
                        null,
                        transactionalIds))
                : Optional.empty();
    }

    /** Whether those settings have taken the addition back, and changed no other name. */
    public boolean isWithdrawnBy(LinkSpec next) {
        return !next.hasJoining()
                && withdrawn()
                        .filter(rest -> rest.topics.equals(next.topics) && rest.groups.equals(next.groups))
                        .isPresent();
    }

    public boolean coversGroup(String group) {
        return groups.matches(group);
    }
}
