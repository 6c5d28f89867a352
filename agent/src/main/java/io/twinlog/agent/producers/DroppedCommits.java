package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Outcomes.Unmarked;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/** The commits whose markers a standby has dropped in following its writer. It notes each before it truncates. */
final class DroppedCommits {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** To the standby. */
    record ListDroppedCommits(UUID link) implements Call<Unmarked> {}

    /** To the standby. */
    record ListDroppedAborts(String link) implements Call<Aborts> {}

    record Aborts(List<DroppedMarkers.Dropped> markers) {}

    private DroppedCommits() {}

    static void serve(Broker broker) {
        broker.calls().serve(ListDroppedAborts.class, Access.NODE, (call, caller) -> {
            LinkView view = broker.view();
            Link link = view.chosen(call.link());
            return new Aborts(link.phase().mirrors() ? DroppedMarkers.aborts(view, link) : List.of());
        });
        broker.calls()
                .serve(
                        ListDroppedCommits.class,
                        Access.NODE,
                        (call, caller) -> broker.links().stream()
                                .filter(link -> link.spec().id().equals(call.link()))
                                .findAny()
                                .map(link -> here(broker, link))
                                .orElseThrow(() -> new NoAnswer("the other cluster has no such link")));
    }

    /** Blocks. */
    static Unmarked here(Broker broker, Link link) {
        return new Unmarked(in(Losses.truncations(broker, link)));
    }

    /** A truncation that takes a transaction's first record gives its offset to another, perhaps of the same producer. */
    static Set<AbortedTransaction> in(List<Event> truncations) {
        Set<AbortedTransaction> commits = new HashSet<>();
        for (Event event : truncations) {
            commits.addAll(event.abortedTransactions());
            Map<TopicPartition, Long> ends = event.ranges().stream()
                    .collect(Collectors.toMap(
                            range -> new TopicPartition(range.topic(), range.partition()),
                            Suffix::suffixStart,
                            Math::min));
            commits.removeIf(one -> one.firstOffset()
                    >= ends.getOrDefault(new TopicPartition(one.topic(), one.partition()), Long.MAX_VALUE));
        }
        return commits;
    }

    /** Blocks. On the writer: the abort markers that the standby has dropped, or empty if it is silent. */
    static Optional<List<DroppedMarkers.Dropped>> aborts(Broker broker, Link link) {
        try {
            return Optional.of(
                    link.state().arming().bindsWriter()
                            ? broker.network()
                                    .await(Address.peer(link.spec()), new ListDroppedAborts(link.name()), TIMEOUT)
                                    .markers()
                            : List.of());
        } catch (NoAnswer silence) {
            return Optional.empty();
        } catch (Refusal earlierRelease) {
            return Optional.of(List.of());
        }
    }

    /** Blocks. On the writer: those of both clusters, or empty if the standby is silent. */
    static Optional<Set<AbortedTransaction>> all(Broker broker, Link link) {
        // A restore gives up the rest of such a commit, and its decision.
        if (Acceptance.of(broker.view(), link).stamp() > 0) {
            return Optional.of(Set.of());
        }
        Set<AbortedTransaction> all = new HashSet<>();
        try {
            all.addAll(here(broker, link).commits());
            if (link.state().arming().bindsWriter()) {
                var call = new ListDroppedCommits(link.spec().id());
                all.addAll(broker.network()
                        .await(Address.peer(link.spec()), call, TIMEOUT)
                        .commits());
            }
        } catch (NoAnswer silence) {
            return Optional.empty();
        } catch (Refusal earlierRelease) {
            // It has nothing to add, however long this cluster waits.
        }
        return Optional.of(all);
    }
}
