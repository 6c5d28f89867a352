package io.twinlog.agent.push;

import io.twinlog.agent.PushSettings;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.network.Express;
import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchMetadata;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves local followers between Kafka's fetch sessions and {@link PushSession}s. Either ends by telling the follower that it
 * has no such session, so a follower needs no setting and no particular release. {@link PushSettings} says why it is off.
 */
public final class Pushes implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Pushes.class);

    /** The first version of a fetch that names topics by their IDs. */
    private static final short TOPIC_IDS = 13;

    private static final Duration REVIEW = Duration.ofSeconds(2);
    private static final Duration SILENCE = Duration.ofSeconds(10);
    private static final Duration REST = Duration.ofMinutes(1);

    private final Broker broker;
    private final Supplier<PushSettings> file;
    private final Map<String, ServedFollower> byConnection = new ConcurrentHashMap<>();
    private volatile PushSettings settings = PushSettings.OFF;
    private volatile boolean on;
    private long restsUntilNanos = System.nanoTime();
    private boolean stopped;

    public Pushes(Broker broker, Supplier<PushSettings> file) {
        this.broker = broker;
        this.file = file;
        broker.requests().before(ApiKeys.FETCH, this::serve);
    }

    @Override
    public void start() {
        Express.routePushes(this::continued);
        broker.threads().repeat("push", REVIEW, this::review);
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        decide();
    }

    @Override
    public synchronized void stop() {
        stopped = true;
        decide();
    }

    private void review() {
        try {
            settings = file.get();
        } catch (Refusal unreadable) {
            if (on) {
                LOG.warn(
                        "Followers fetch again, since the settings for pushing are unclear: {}",
                        unreadable.getMessage());
            }
            settings = PushSettings.OFF;
        }
        PushReceiver.wantedSize = settings.standby() || settings.writer() ? settings.window() : 1;
        end(follower -> follower.isSilentFor(SILENCE));
        decide();
    }

    /** A fetcher has one session for all of its partitions, so every link must be on a side that pushes. */
    private synchronized void decide() {
        PushSettings now = settings;
        boolean wanted = (now.standby() || now.writer())
                && !stopped
                && System.nanoTime() - restsUntilNanos >= 0
                && !broker.links().isEmpty()
                && broker.links().stream().allMatch(link -> link.phase().writerSide() ? now.writer() : now.standby());
        if (wanted != on) {
            on = wanted;
            LOG.info(wanted ? "This broker pushes records to its followers" : "This broker's followers fetch again");
            end(follower -> !wanted);
        }
    }

    private synchronized void fail(Throwable failure) {
        LOG.error("Pushing failed, so followers fetch for the next {} s", REST.toSeconds(), failure);
        restsUntilNanos = System.nanoTime() + REST.toNanos();
        decide();
    }

    private void end(Predicate<ServedFollower> over) {
        byConnection.forEach((connection, follower) -> {
            if (over.test(follower) && byConnection.remove(connection, follower)) {
                follower.close();
            }
        });
    }

    static boolean continues(FetchRequest fetch) {
        return fetch.metadata().sessionId() == PushSession.ID
                && !fetch.metadata().isFull()
                && fetch.version() >= TOPIC_IDS;
    }

    private @Nullable ServedFollower continued(Request request) {
        return on && continues(request.body(FetchRequest.class))
                ? byConnection.get(request.context().connectionId())
                : null;
    }

    /** Kafka refuses what is not authorized, and itself says that it has no session of this ID. */
    private boolean serve(Request request) {
        FetchRequest fetch = request.body(FetchRequest.class);
        if (!on || !suits(fetch) || !mayFollow(request)) {
            return false;
        }
        ServedFollower follower = fetch.metadata().isFull() ? open(request, fetch) : continued(request);
        if (follower == null) {
            broker.requests().respond(request, PushSession.ended());
        } else {
            follower.take(request);
        }
        return true;
    }

    /** A follower that asks for a least size wants its leader to gather. */
    private static boolean suits(FetchRequest fetch) {
        return fetch.isFromFollower()
                && fetch.version() >= TOPIC_IDS
                && fetch.minBytes() <= 1
                && fetch.metadata().epoch() != FetchMetadata.FINAL_EPOCH;
    }

    private boolean mayFollow(Request request) {
        return broker.requests()
                .apis()
                .authHelper()
                .authorize(request.context(), AclOperation.CLUSTER_ACTION, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    }

    private synchronized @Nullable ServedFollower open(Request request, FetchRequest fetch) {
        if (!on) {
            return null;
        }
        String connection = request.context().connectionId();
        String fetcher = fetch.replicaId() + " " + Clients.id(request.context());
        ServedFollower old = byConnection.get(connection);
        end(other -> other == old || other.fetcher.equals(fetcher));
        ServedFollower follower = new ServedFollower(
                broker, fetcher, broker.requests().apis().replicationQuota(fetch), this::gapNanos, this::fail);
        byConnection.put(connection, follower);
        return follower;
    }

    /** Each push costs both brokers the same, however little it holds, so more followers get theirs less often. */
    private long gapNanos() {
        return TimeUnit.SECONDS.toNanos(byConnection.size()) / settings.perSecond();
    }
}
