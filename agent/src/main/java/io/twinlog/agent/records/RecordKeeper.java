package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LastRun;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Operator;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncClock;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The component that keeps a cluster's history and quarantine. */
public final class RecordKeeper implements Component, History {
    static final String EVENTS = "event/";
    private static final int QUARANTINE_PARTITIONS = 12;
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(3);

    private final Broker broker;
    private final List<OwnTopic> topics;
    private final Journal journal;
    private final Leftovers leftovers;
    private final QuarantineStore store;
    private final Disks disks;
    private final Reboots reboots;
    private final Testimonies testimonies;
    private final SyncClock creation = new SyncClock("history and quarantine", System::nanoTime);

    public RecordKeeper(Broker broker) {
        this.broker = broker;
        OwnTopic history = new OwnTopic(broker, "history", 1);
        OwnTopic quarantine = new OwnTopic(broker, "quarantine", QUARANTINE_PARTITIONS);
        topics = List.of(history, quarantine);
        journal = new Journal(broker, history);
        leftovers = new Leftovers(broker, quarantine);
        new LogCalls(broker);
        broker.provide(History.class, this);
        List<Path> logDirs =
                broker.server().config().logDirs().stream().map(Path::of).toList();
        disks = new Disks(logDirs, Disks.bootId(), Path.of(System.getProperty("java.io.tmpdir")));
        broker.provide(LastRun.class, disks);
        CatchUps catchUps = new CatchUps(
                link -> broker.network()
                        .call(Address.peer(link.spec()), new KeptUntil.AskKeptUntil(link.name()), ASK_TIMEOUT),
                System::nanoTime);
        reboots = new Reboots(broker, disks, catchUps);
        Verdicts verdicts = new Verdicts(broker, journal);
        testimonies = new Testimonies(broker, journal, reboots, catchUps, verdicts, new DroppedTails(logDirs));
        ProducerNotes producers = new ProducerNotes(broker, journal, testimonies);
        broker.provide(ProducerNotes.class, producers);
        store = new QuarantineStore(broker, quarantine, journal, leftovers, producers, verdicts);
        broker.provide(Quarantine.class, store);
        broker.provide(QuarantineStore.class, store);
        broker.provide(AbortedParts.class, new AbortedParts(broker, journal, store));
        broker.calls()
                .serve(
                        Operator.ReadHistory.class,
                        Access.READ,
                        (call, caller) -> new Operator.Events(journal.values(
                                call.link() == null ? EVENTS : EVENTS + call.link() + "/", Event.class)));
        broker.health().register((link, report) -> {
            String error = creation.health().lastError();
            if (error != null) {
                report.problems()
                        .add(new Problem(
                                "no-quarantine",
                                true,
                                "Nothing can be quarantined: " + error,
                                "Let the brokers create Twinlog's topics."));
            }
        });
    }

    @Override
    public void start() {
        reboots.start();
        RecordHooks.testimonies = testimonies;
        RecordHooks.disks = disks;
        broker.threads().repeat("reboots", Testimonies.EVERY, reboots::tend);
        Passes passes = new Passes(broker);
        broker.service(Protections.class)
                .onChange(() -> CompletableFuture.runAsync(
                        passes::tend, broker.threads().workers()));
        broker.threads().repeat("testimonies", Testimonies.EVERY, () -> {
            testimonies.tend();
            passes.tend();
        });
        broker.threads().repeat("rebooted-copies", Duration.ofMillis(250), reboots::tell);
        broker.threads().repeat("records", Duration.ofMillis(250), this::createTopics);
        broker.threads().repeat("journal", Duration.ofSeconds(30), journal::tidy);
        broker.threads().repeat("leftovers", Leftovers.EVERY, leftovers::sweep);
        broker.threads().repeat("aborted", AbortedParts.EVERY, broker.service(AbortedParts.class)::tend);
        broker.threads().repeat("held", HeldRanges.EVERY, store.held::tend);
        broker.threads().repeat("history", Trimmer.EVERY, new Trimmer(broker, journal)::trim);
    }

    static String key(Event event) {
        return EVENTS + event.link() + "/" + event.id();
    }

    private void createTopics() {
        try {
            if (broker.isDriver() && !broker.links().isEmpty()) {
                topics.forEach(OwnTopic::createIfMissing);
            }
            creation.succeeded();
        } catch (NoAnswer | Refusal e) {
            creation.failed(e);
        }
    }

    @Override
    public CompletableFuture<Done> record(Event event) {
        return CompletableFuture.supplyAsync(
                () -> {
                    journal.put(key(event), event);
                    return Done.DONE;
                },
                broker.threads().workers());
    }

    @Override
    public List<Event> events(String link, String idPrefix) {
        return journal.section(EVENTS + link + "/" + idPrefix, Event.class).values();
    }
}
