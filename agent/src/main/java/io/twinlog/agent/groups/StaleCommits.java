package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.CommitLimit;
import io.twinlog.core.groups.EpochlessCommits;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Clamps commits that count records which a failover lost. Consumers send them before they find the truncation. */
final class StaleCommits {
    private static final Logger LOG = LoggerFactory.getLogger(StaleCommits.class);

    /** How Kafka's Admin client, and so its command-line tools, name themselves. What they commit is deliberate. */
    private static final String ADMIN_CLIENT = "adminclient-";

    private final Broker broker;
    private final BandEnds bandEnds;
    private final Map<UUID, Judge> judges = new ConcurrentHashMap<>();

    private record Judge(int generation, EpochlessCommits commits) {}

    StaleCommits(Broker broker) {
        this.broker = broker;
        bandEnds = new BandEnds(broker);
        broker.requests().after(ApiKeys.OFFSET_FETCH, (request, response) -> {
            for (String group : ((OffsetFetchRequest) request.body()).groupIds()) {
                noteFetch(request.context(), group, (OffsetFetchResponse) response);
            }
            return response;
        });
    }

    void clamp(Shard shard, Cuts cuts, AuthorizableRequestContext client, CommitRequest request) {
        GroupMark.Failover failover = Objects.requireNonNull(shard.mark()).failover();
        boolean suspect = failover != null
                && mayBeOnItsLastPoll(failover, cuts, request)
                && !isAdmin(client)
                // A failover dismisses the members of transactional groups, so this one has joined since.
                && !(request.transactional() && request.byMember());
        List<BandEnds.Question> unknown = new ArrayList<>();
        for (CommitRequest.Entry entry : request.entries()) {
            PartitionId partition = shard.partition(entry.slot(), Commit.NO_TOPIC_ID);
            if (partition == null || !shard.covers(entry.slot())) {
                continue;
            }
            Position position = entry.position();
            if (position.leaderEpoch() >= 0) {
                Position end = end(cuts, failover, partition, EpochBands.bandOf(position.leaderEpoch()), unknown);
                if (end != null && position.offset() > end.offset()) {
                    lower(request, entry, end);
                }
            } else if (cuts.pending().contains(partition)) {
                // It can only have read in an earlier generation. With that on record, the cut will find it.
                entry.replace().accept(new Position(position.offset(), EpochBands.firstEpoch(cuts.generation()) - 1));
            } else if (suspect && failover != null && cuts.positions().get(partition) != null) {
                Position end = end(cuts, failover, partition, failover.generation() - 1, unknown);
                if (end != null && isStale(shard, failover, client, request, entry, end)) {
                    lower(request, entry, CommitLimit.clamp(position, end));
                }
            }
        }
        if (!unknown.isEmpty()) {
            bandEnds.ask(unknown);
            throw new CoordinatorLoadInProgressException("Looking up where an earlier generation ends.");
        }
    }

    /** A member that does not poll in time is removed. Any other consumer may take as long as it likes. */
    private static boolean mayBeOnItsLastPoll(GroupMark.Failover failover, Cuts cuts, CommitRequest request) {
        return System.currentTimeMillis() - failover.wallMillis() < EpochlessCommits.WINDOW.toMillis()
                || (!request.byMember() && failover.generation() == cuts.generation());
    }

    /** Null if there is no limit, or if it is not known yet and was added to {@code unknown}. */
    private @Nullable Position end(
            Cuts cuts,
            GroupMark.@Nullable Failover failover,
            PartitionId partition,
            int band,
            List<BandEnds.Question> unknown) {
        CommitLimit limit = CommitLimit.of(cuts, partition, band);
        if (limit instanceof CommitLimit.At at) {
            return at.end();
        }
        if (!(limit instanceof CommitLimit.EndOfBand) || failover == null || band >= failover.generation()) {
            return null;
        }
        var question = new BandEnds.Question(partition, band, cuts.generation());
        Position end = bandEnds.get(question);
        if (end == null) {
            unknown.add(question);
        }
        return end;
    }

    private boolean isStale(
            Shard shard,
            GroupMark.Failover failover,
            AuthorizableRequestContext client,
            CommitRequest request,
            CommitRequest.Entry entry,
            Position end) {
        Commit stored = shard.offset(request.group(), entry.slot());
        return judge(shard.link())
                .isStale(
                        request.group(),
                        entry.slot(),
                        request.transactional() ? EpochlessCommits.ANY_CLIENT : name(client),
                        entry.position().offset(),
                        end.offset(),
                        stored == null ? -1 : stored.offset(),
                        System.currentTimeMillis() - failover.wallMillis());
    }

    private static void lower(CommitRequest request, CommitRequest.Entry entry, Position end) {
        LOG.info(
                "Group {} committed offset {} of {}, past what a failover kept; storing {}",
                request.group(),
                entry.position().offset(),
                entry.slot(),
                end.offset());
        entry.replace().accept(end);
    }

    private void noteFetch(AuthorizableRequestContext client, String group, OffsetFetchResponse response) {
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        if (link != null
                && Shard.cuts(view, link) != null
                && !isAdmin(client)
                && response.group(group).errorCode() == Errors.NONE.code()) {
            judge(link).fetched(group, name(client));
        }
    }

    private EpochlessCommits judge(Link link) {
        return judges.compute(
                        link.spec().id(),
                        (id, judge) -> judge != null && judge.generation() == link.generation()
                                ? judge
                                : new Judge(link.generation(), new EpochlessCommits()))
                .commits();
    }

    private static boolean isAdmin(AuthorizableRequestContext client) {
        return client.clientId() != null && client.clientId().startsWith(ADMIN_CLIENT);
    }

    private static String name(AuthorizableRequestContext client) {
        return client.clientId() + "@" + client.clientAddress().getHostAddress();
    }
}
