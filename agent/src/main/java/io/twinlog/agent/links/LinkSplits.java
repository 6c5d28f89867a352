package io.twinlog.agent.links;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.FirstCopyCalls;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.call.Unsupported;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.image.TopicImage;

/**
 * Moves the topics whose first copy is unfinished into a link of their own, so that the rest can switch over. They keep
 * their one writer, and their copy goes on. The writer stores the plan first, and any of its drivers finishes it.
 */
public final class LinkSplits implements Component {
    private static final String KEY = "split";
    private static final Duration RETRY = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(100);
    private static final int NAME_CHARS = 54;

    private final Broker broker;

    /**
     * To the writer's driver, and as it is stored there.
     *
     * @param writerBootstrap where the standby reaches the writer
     */
    record SplitLink(String link, String into, List<String> topics, List<String> writerBootstrap, String orderedBy)
            implements Call<Done> {}

    public LinkSplits(Broker broker) {
        this.broker = broker;
        broker.calls().serveOnDriver(FirstCopyCalls.LeaveFirstCopies.class, Access.OPERATE, this::leave);
        broker.calls().serveOnDriver(SplitLink.class, Access.NODE, (call, caller) -> begin(call));
        broker.health().register(this::report);
        new PlainTopics(broker).register();
    }

    @Override
    public void start() {
        broker.threads().repeat("link-splits", RETRY, this::resume);
    }

    private FirstCopyCalls.Left leave(FirstCopyCalls.LeaveFirstCopies call, Caller caller) {
        Link link = broker.view().chosen(call.link());
        List<TopicImage> all = link.phase() == Phase.FOLLOWING ? broker.view().topics(link) : List.of();
        List<String> topics = all.stream()
                .filter(topic -> !hasJoined(link, topic))
                .map(TopicImage::name)
                .sorted()
                .toList();
        if (topics.isEmpty()) {
            return new FirstCopyCalls.Left(null, topics);
        }
        if (topics.size() == all.size()) {
            throw new Refusal("No topic of link '" + link.name() + "' has a whole copy yet; wait for the first.");
        }
        if (broker.protocolWith(link) < ProtocolVersion.FOURTH) {
            throw Unsupported.by("node", "leaving first copies behind", "finish both clusters' upgrade");
        }
        String into =
                link.name().substring(0, Math.min(NAME_CHARS, link.name().length())) + "-rest-" + link.generation();
        if (broker.view().link(into) != null) {
            throw new Refusal("There is a link '" + into + "' already; add " + Names.some(topics)
                    + " to it with 'twinlog link alter', after excluding them here.");
        }
        if (!call.dryRun()) {
            var split = new SplitLink(link.name(), into, topics, link.spec().peerBootstrap(), caller.principal());
            broker.network().await(Address.peer(link.spec()), split, TIMEOUT);
        }
        return new FirstCopyCalls.Left(into, topics);
    }

    private boolean hasJoined(Link link, TopicImage topic) {
        Coverage coverage = broker.service(Coverage.class);
        return topic.partitions().keySet().stream()
                .allMatch(index -> coverage.hasJoined(link, new PartitionId(LinkView.id(topic.id()), index)));
    }

    private synchronized Done begin(SplitLink split) {
        Link link = broker.view().chosen(split.link());
        if (link.phase() != Phase.WRITING) {
            throw new Refusal("The other cluster does not write link '" + link.name() + "' now; see 'twinlog status'.");
        }
        Attachment.store(broker, link, KEY, split);
        carryOut(split);
        return Done.DONE;
    }

    private synchronized void resume() {
        for (Link link : broker.isDriver() ? broker.links() : List.<Link>of()) {
            try {
                stored(link).filter(split -> link.phase() == Phase.WRITING).ifPresent(this::carryOut);
            } catch (Refusal e) {
                throw new NoAnswer(Futures.message(e));
            }
        }
    }

    private void carryOut(SplitLink split) {
        Link link = broker.view().chosen(split.link());
        LinkSpec spec = link.spec();
        Caller operator = new Caller(split.orderedBy(), null);
        List<String> patterns =
                split.topics().stream().map(name -> name.replace(".", "\\.")).toList();
        if (split.topics().stream().anyMatch(spec::coversTopic)) {
            NameFilter rest = new NameFilter(
                    spec.topics().include(),
                    Stream.concat(spec.topics().exclude().stream(), patterns.stream())
                            .toList());
            try {
                order(
                        new Operator.AlterLink(spec.name(), rest, null, null, null, null, null, null, null, null),
                        operator);
            } catch (Refusal e) {
                giveUpUnlessBegun(link);
                throw e;
            }
        }
        if (broker.view().link(split.into()) == null) {
            order(
                    new Operator.CreateLink(
                            split.into(),
                            spec.peerBootstrap(),
                            split.writerBootstrap(),
                            spec.witness(),
                            link.state().agreement().peerWitness(),
                            new NameFilter(patterns, List.of()),
                            NameFilter.NONE,
                            spec.principals(),
                            List.of(),
                            false,
                            spec.throttleBytesPerSecond()),
                    operator);
        }
        Attachment.store(broker, broker.view().chosen(split.link()), KEY, null);
    }

    /** A refused command must not take effect later. */
    private void giveUpUnlessBegun(Link before) {
        Link now = broker.view().chosen(before.name());
        if (now.state().change() == null && now.spec().equals(before.spec())) {
            Attachment.store(broker, now, KEY, null);
        }
    }

    private void order(Call<Operator.LinkInfo> call, Caller operator) {
        Futures.await(broker.calls().runOwn(call, operator));
    }

    private Optional<SplitLink> stored(Link link) {
        return broker.attachment(link.name(), KEY, SplitLink.class);
    }

    private void report(Link link, Health.Report report) {
        stored(link)
                .filter(split -> broker.isDriver() && broker.view().link(split.into()) == null)
                .ifPresent(
                        split -> report.problems()
                                .add(
                                        new Problem(
                                                "split-unfinished",
                                                true,
                                                Names.some(split.topics()) + " have yet to move to link '"
                                                        + split.into()
                                                        + "', and may be writable on both clusters until then.",
                                                "Start all brokers and the witness; 'twinlog link create --dry-run' names any other obstacle.")));
    }
}
