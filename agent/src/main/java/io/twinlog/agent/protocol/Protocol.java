package io.twinlog.agent.protocol;

import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LeaseTimes;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Protections;
import io.twinlog.agent.broker.Receipts;
import io.twinlog.agent.broker.TakenNames;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.agent.call.WitnessTransport;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.log.PowerLosses;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Reply;
import io.twinlog.core.call.Steps;
import io.twinlog.core.flip.Driver;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.report.Event;
import io.twinlog.core.store.Json;
import io.twinlog.witness.WitnessClient;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.apache.kafka.image.MetadataDelta;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the leases and the link driver in a broker. */
public final class Protocol implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Protocol.class);
    private static final Duration RELOAD_EVERY = Duration.ofSeconds(2);

    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);

    private final Broker broker;
    private final WitnessClient witness =
            new WitnessClient(() -> Agent.settings().witness());
    private final FormerWitnesses witnesses;
    private final LeaseKeeper leases;
    private final Loop driverLoop;
    private final Driver driver;
    private final UnconfirmedLinks unconfirmed;
    private final UnsentEvents unsent;

    /** Leases have a thread of their own, so that no work of the driver can delay one. */
    public Protocol(Broker broker) {
        this.broker = broker;
        witnesses = new FormerWitnesses(witness::call, Agent.settings()::formerWitnesses, broker::links);
        leases = new LeaseKeeper(broker.network(), broker.threads().loop("lease"), broker);
        driverLoop = broker.threads().loop("driver");
        LedLogs logs = new LedLogs(
                () -> broker.service(Receipts.class),
                link -> broker.service(Restores.class).isBehind(link));
        logs.add(link -> broker.service(TakenNames.class).doubt(link));
        logs.add(link -> PowerLosses.isNoted(broker.view(), link)
                ? Optional.of("a broker of the standby has lost power")
                : Optional.empty());
        unsent = unsentEvents(broker);
        driver = new Driver(
                broker.network(),
                driverLoop,
                broker,
                leases,
                logs,
                new HistoryArchive(broker, unsent),
                UUID::randomUUID);
        LeasedProtections protections = new LeasedProtections(broker::view, leases, driver, logs);
        broker.provide(Protections.class, protections);
        broker.provide(Levels.class, protections);
        unconfirmed = new UnconfirmedLinks(broker, driver.oldMetadata(), driverLoop::nanos);
        new UnconfirmedLogins(broker, unconfirmed, new Listeners(broker));
        broker.provide(Unconfirmed.class, unconfirmed);
        broker.provide(WitnessTransport.class, witnesses);
        broker.provide(Leases.class, link -> leases.holds(link.spec().id(), link.generation()));
        broker.provide(LeaseTimes.class, link -> leases.left(link.spec().id(), link.generation()));
        broker.calls().serveAsync(LeaseCalls.AskStandby.class, Access.NODE, (ask, caller) -> leases.grant(ask));
        driver.serveOn(this::serve);
    }

    @Override
    public void start() {
        leases.onStamp(broker.service(Restores.class).writer::standbyHas);
        leases.start();
        driver.start();
        broker.threads().repeat("unsent-events", UnsentEvents.EVERY, unsent::tend);
        broker.threads().repeat("witness-tls", RELOAD_EVERY, this::reloadCertificates);
        broker.threads().repeat("witness-list", RELOAD_EVERY, witnesses::reload);
    }

    /** Any start may be from a backup. Kafka opens the listeners later, and takes its first block of IDs on demand. */
    private void skipIssuedProducerIds() {
        broker.network()
                .call(Address.CONTROLLER, new ControllerCalls.ClaimProducerIds(), RELOAD_EVERY)
                .exceptionally(failure -> {
                    if (Futures.cause(failure) instanceof NoAnswer
                            && !broker.links().isEmpty()) {
                        driverLoop.schedule(RETRY_PAUSE, this::skipIssuedProducerIds);
                    }
                    return null;
                });
    }

    /** Kafka can take seconds over the leaders, and the protocol need not wait for that. */
    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        unconfirmed.see(view);
        leases.metadataChanged();
        driver.metadataChanged();
    }

    /** Not before the metadata, where a full pool of workers would stop the node. */
    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (previous.links().isEmpty() && !view.links().isEmpty()) {
            broker.threads().workers().execute(this::prepareCodecs);
            skipIssuedProducerIds();
        }
    }

    /** Most steps are first called in a flip, where each would wait for its types to be inspected. */
    private void prepareCodecs() {
        for (Class<?> call : broker.calls().served()) {
            if (call.getEnclosingClass() == Steps.class || call.getEnclosingClass() == DriverCalls.class) {
                Json.prepare(Json.BINARY, call);
                Json.prepare(Json.BINARY, Reply.answerType(call));
            }
        }
        List.of(Cuts.class, Event.class).forEach(stored -> Json.prepare(Json.TEXT, stored));
    }

    private void reloadCertificates() {
        try {
            witness.reload();
        } catch (Refusal e) {
            LOG.warn("The earlier certificates for the witness stay in use: {}", e.getMessage());
        }
    }

    private <R, C extends Call<R>> void serve(
            Class<C> type, Driver.Audience audience, BiFunction<C, String, CompletableFuture<R>> handler) {
        CallServer.Handler<C, CompletableFuture<R>> served = (call, caller) -> handler.apply(call, caller.principal());
        switch (audience) {
            case READER -> broker.calls().serveOnDriverAsync(type, Access.READ, served);
            case OPERATOR -> broker.calls().serveOnDriverAsync(type, Access.OPERATE, served);
            case NODE -> broker.calls().serveOnDriverAsync(type, Access.NODE, served);
            case NODE_AT_ANY_BROKER -> broker.calls().serveAsync(type, Access.NODE, served);
        }
    }

    private static UnsentEvents unsentEvents(Broker broker) {
        Webhook webhook = new Webhook(
                () -> Agent.settings().webhook(),
                broker.clusterId(),
                broker.threads().loop("webhook"));
        broker.health().register(webhook::report);
        return new UnsentEvents(broker, webhook);
    }
}
