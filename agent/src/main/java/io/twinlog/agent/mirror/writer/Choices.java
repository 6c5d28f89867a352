package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.ShortShadows;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.mirror.Standing;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Problem;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/** On the writer: asks the operator to choose between its logs and the standby's copies, and takes the word for its own. */
public final class Choices {

    private final Broker broker;
    private final Standings standings;
    private final Restores restores;

    public Choices(Broker broker, Standings standings, Restores restores) {
        this.broker = broker;
        this.standings = standings;
        this.restores = restores;
        broker.calls().serve(Operator.AcceptRestore.class, Access.OPERATE, this::accept);
        broker.health().register(this::report);
    }

    private Done accept(Operator.AcceptRestore call, Caller caller) {
        restores.awaitCommitted();
        Link link = broker.view().chosen(call.link());
        if (!link.state().inOffice()) {
            throw new Refusal("This cluster is not the writer of link " + link.name() + ". " + Restores.REMEDY);
        }
        standings.read();
        Map<TopicPartition, Standing> closed = closed(link);
        boolean restored = restores.writer.accept(link, caller);
        if (!closed.isEmpty()) {
            choose(link, closed, caller);
        } else if (!restored) {
            throw new Refusal(
                    "The standby of link " + link.name()
                            + " has not found this cluster restored, and no log is in doubt; 'twinlog check' says when that is so.");
        }
        return Done.DONE;
    }

    private void choose(Link link, Map<TopicPartition, Standing> closed, Caller caller) {
        List<Standing> chosen = new ArrayList<>();
        closed.forEach((name, last) -> {
            PartitionRegistration state = Logs.registration(broker, name);
            int leaderEpoch = Math.max(last.leaderEpoch(), state == null ? 0 : state.leaderEpoch);
            chosen.add(Standing.after(last, last.partition(), leaderEpoch, Standing.Kind.CHOSEN, last.lostBelow()));
        });
        Futures.await(broker.service(History.class)
                .record(new Event(
                        "loss-accepted-" + UUID.randomUUID(),
                        System.currentTimeMillis(),
                        link.name(),
                        link.generation(),
                        "loss-accepted",
                        caller.principal() + " chose this cluster's logs of " + names(closed, null)
                                + " over the standby's.",
                        List.of(),
                        null)));
        Map<String, String> notes = new HashMap<>(Standings.notes(link, chosen));
        notes.putAll(ShortShadows.choosing(ShortShadows.awaitingChoice(broker.view(), link)));
        Attachments.store(broker, link, notes);
    }

    private Map<TopicPartition, Standing> closed(Link link) {
        LinkView view = broker.view();
        Map<TopicPartition, Standing> closed = new HashMap<>();
        standings
                .closed(link)
                .forEach(standing -> WrittenLogs.name(view, link, standing.partition())
                        .ifPresent(name -> closed.put(name, standing)));
        for (ShortShadows.Note note : ShortShadows.awaitingChoice(view, link)) {
            PartitionId id = new PartitionId(note.shadow().pointId(), note.partition());
            Standing last = standings.of(link, id);
            closed.put(
                    note.log(),
                    last == null
                            ? Standing.atElection(id, 0, Standing.Kind.SHORT)
                            : Standing.after(last, id, last.leaderEpoch(), Standing.Kind.SHORT, last.lostBelow()));
        }
        return closed;
    }

    private void report(Link link, Health.Report report) {
        Map<TopicPartition, Standing> closed = broker.isDriver() ? closed(link) : Map.of();
        String lacking = names(closed, Standing.Kind.SHORT);
        String doubted = names(closed, Standing.Kind.DOUBTED);
        if (!lacking.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "writer-short",
                            true,
                            "The writer has lost records that the other cluster holds or wrote, and serves nothing of "
                                    + lacking + ".",
                            Restores.REMEDY));
        }
        if (!doubted.isEmpty()) {
            report.problems()
                    .add(new Problem(
                            "writer-in-doubt",
                            true,
                            "The writer may have lost the end of " + doubted
                                    + ", and serves nothing of them until the standby has compared its copies.",
                            "Bring the standby back, or resume the link. If that cannot wait: " + Restores.REMEDY));
        }
    }

    /** The coordinators' logs are named apart, so that they crowd out no topic. */
    private static String names(Map<TopicPartition, Standing> closed, Standing.@Nullable Kind kind) {
        Map<Boolean, List<String>> byOwner = closed.entrySet().stream()
                .filter(log -> kind == null || log.getValue().kind() == kind)
                .map(Map.Entry::getKey)
                .collect(Collectors.partitioningBy(
                        name -> Shadow.ofSource(name.topic()).isPresent(),
                        Collectors.mapping(TopicPartition::toString, Collectors.toList())));
        return Stream.of(false, true)
                .map(coordinators -> Names.some(byOwner.getOrDefault(coordinators, List.of())))
                .filter(names -> !names.isEmpty())
                .collect(Collectors.joining("; "));
    }
}
