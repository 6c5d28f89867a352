package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.DoubtfulCommit;
import io.twinlog.core.report.Event;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * Keeps account of the commits that a new writer cannot judge. It notes each before it answers, and at the rejoin the
 * old writer's coordinators, which know whether the producer had gone on, name those that were lost.
 */
final class DoubtfulCommits {
    private static final String KIND = "doubtful-commit";
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** To a broker of the new writer. */
    record ListDoubtfulCommits(String link, int generation) implements Call<Commits> {}

    record Commits(List<DoubtfulCommit> all) {}

    /** To the old writer's coordinator of the ID. */
    record JudgeCommit(DoubtfulCommit commit) implements Call<Verdict> {}

    record Verdict(boolean lost) {}

    private final Broker broker;

    DoubtfulCommits(Broker broker) {
        this.broker = broker;
        broker.calls().serve(ListDoubtfulCommits.class, Access.NODE, (call, caller) -> list(call));
        broker.calls().serve(JudgeCommit.class, Access.NODE, (call, caller) -> judge(call.commit()));
        broker.calls()
                .serve(Steps.FindLostCommits.class, Access.NODE, (call, caller) -> find(broker.awaitLink(call.link())));
    }

    /** An ID belongs to no link, so each of them gets the note. */
    CompletableFuture<?> note(List<Link> promoted, Entry survivor) {
        return Futures.all(promoted.stream()
                .map(link -> broker.service(History.class)
                        .record(new Event(
                                KIND + "-" + link.generation() + "-" + survivor.name(),
                                System.currentTimeMillis(),
                                link.name(),
                                link.generation(),
                                KIND,
                                "Fenced " + survivor.name()
                                        + ", whose commit from before the flip may or may not have survived; the rejoin will show which.",
                                List.of(),
                                null,
                                List.of(),
                                new DoubtfulCommit(survivor.name(), survivor.updatedMs()))))
                .toList());
    }

    private Commits list(ListDoubtfulCommits call) {
        return new Commits(broker.service(History.class).events(call.link(), KIND).stream()
                .filter(event -> event.generation() == call.generation())
                .map(Event::commit)
                .filter(Objects::nonNull)
                .toList());
    }

    private Steps.LostCommits find(Link link) {
        ListDoubtfulCommits call = new ListDoubtfulCommits(link.name(), link.generation());
        List<DoubtfulCommit> doubtful = Futures.await(broker.network().call(Address.peer(link.spec()), call, TIMEOUT))
                .all();
        return new Steps.LostCommits(doubtful.stream()
                .filter(this::wasLost)
                .map(DoubtfulCommit::transactionalId)
                .sorted()
                .toList());
    }

    private boolean wasLost(DoubtfulCommit commit) {
        PartitionRegistration log = Shard.partitions(broker).get(logOf(commit));
        if (log == null || !log.hasLeader()) {
            throw new NoAnswer("transactional ID " + commit.transactionalId() + " has no coordinator");
        }
        return Futures.await(broker.network().call(new Address.Broker(log.leader), new JudgeCommit(commit), TIMEOUT))
                .lost();
    }

    /** A producer that went on here had heard the survivor's outcome, and would not have asked for it again. */
    private Verdict judge(DoubtfulCommit commit) {
        return new Verdict(Shard.loaded(broker, logOf(commit)).entries().stream()
                .anyMatch(entry ->
                        entry.name().equals(commit.transactionalId()) && entry.updatedMs() != commit.survivorMs()));
    }

    private int logOf(DoubtfulCommit commit) {
        return Shard.coordinator(broker).partitionFor(commit.transactionalId());
    }
}
