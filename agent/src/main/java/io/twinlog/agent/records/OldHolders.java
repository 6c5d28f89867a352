package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.metadata.Replicas;

/**
 * Remembers which brokers held a writer's logs when it was deposed, since replicas may move before its rejoin. A broker that
 * is added later has lost none of them, and one that is retired must have vouched for its own.
 */
final class OldHolders {
    private static final String KEY = "holders";
    /** Starts the name of a broker's note that it has lost nothing, and keeps no tail. */
    private static final String VOUCHED = KEY + ".";

    record Stored(Set<Integer> brokers) {}

    private OldHolders() {}

    /** Blocks. */
    static void note(Broker broker, Link link, boolean vouches) {
        LinkView view = broker.view();
        Set<String> names = view.attachmentNames(link.name());
        Map<String, String> changes = new HashMap<>();
        if (link.phase() == Phase.DEPOSED) {
            if (!names.contains(KEY) && broker.isDriver()) {
                changes.put(KEY, Json.write(new Stored(now(view, link))));
            }
            if (vouches != names.contains(VOUCHED + broker.brokerId())) {
                changes.put(VOUCHED + broker.brokerId(), vouches ? "{}" : "");
            }
        } else if (!link.state().hasRejoinOrder() && broker.isDriver()) {
            names.stream().filter(name -> name.startsWith(KEY)).forEach(name -> changes.put(name, ""));
        }
        Attachments.store(broker, link, changes);
    }

    /** Whether a broker has had no replica of the link's logs, as far as a start on new disks can tell. */
    static boolean isNewcomer(LinkView view, Link link, int broker) {
        return then(view, link).filter(holders -> !holders.contains(broker)).isPresent()
                && !view.attachmentNames(link.name()).contains(VOUCHED + broker)
                && !now(view, link).contains(broker);
    }

    /** Those without whose testimony the quarantine may not hold the whole loss. */
    static Set<Integer> awaited(LinkView view, Link link) {
        Set<Integer> all = now(view, link);
        Set<String> names = view.attachmentNames(link.name());
        then(view, link).orElse(Set.of()).stream()
                .filter(broker -> !names.contains(VOUCHED + broker))
                .forEach(all::add);
        return all;
    }

    private static Optional<Set<Integer>> then(LinkView view, Link link) {
        return view.attachment(link.name(), KEY, Stored.class).map(Stored::brokers);
    }

    private static Set<Integer> now(LinkView view, Link link) {
        return Stream.concat(
                        view.topics(link).stream(),
                        Stream.ofNullable(view.image().topics().getTopic(Topic.TRANSACTION_STATE_TOPIC_NAME)))
                .flatMap(topic -> topic.partitions().values().stream())
                .flatMap(partition -> Replicas.toList(partition.replicas).stream())
                .collect(Collectors.toCollection(TreeSet::new));
    }
}
