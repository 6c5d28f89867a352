package io.twinlog.agent.clone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Health;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.agent.clone.CloneCalls.CloneLogs;
import io.twinlog.agent.clone.CloneCalls.CloneOffsets;
import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.clone.CloneCalls.PrepareClone;
import io.twinlog.agent.clone.CloneCalls.Prepared;
import io.twinlog.agent.clone.CloneCalls.RemoveClone;
import io.twinlog.agent.clone.CloneCalls.ReviewClone;
import io.twinlog.agent.clone.CloneCalls.Tally;
import io.twinlog.agent.clone.CloneCalls.TallyClone;
import io.twinlog.agent.mirror.Mirror;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.RehearsalReport.Ending;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rehearsals in one broker: it makes its part of a clone, ends it when its terms say so, and removes it. */
public final class Clones implements Component {
    private static final Logger LOG = LoggerFactory.getLogger(Clones.class);
    private static final Duration WATCH_PAUSE = Duration.ofSeconds(3);

    private final Broker broker;
    private final Loop loop;
    private final Object truncating = new Object();
    private @Nullable CloneBuild build;
    private boolean watching;
    /** For status, which must not wait for a step. */
    private volatile CloneFolder.@Nullable Terms running;

    private interface Step<R> {
        R run(CloneBuild build) throws IOException;
    }

    public Clones(Broker broker, Loop loop) {
        this.broker = broker;
        this.loop = loop;
        CallServer calls = broker.calls();
        calls.serve(PrepareClone.class, Access.NODE, (call, caller) -> prepare(call));
        calls.serve(
                CloneOffsets.class,
                Access.NODE,
                (call, caller) ->
                        step(call.id(), its -> its.of(call.link()).cloneOffsets(call.point(), call.keepsAll())));
        calls.serve(
                CloneLogs.class,
                Access.NODE,
                (call, caller) ->
                        step(call.id(), its -> its.cloneLogs(its.of(call.link()), call.topics(), call.outcomes())));
        calls.serve(FinishClone.class, Access.NODE, (call, caller) -> step(call.id(), its -> its.finish(call)));
        calls.serve(TallyClone.class, Access.NODE, (call, caller) -> tally(call));
        calls.serve(RemoveClone.class, Access.NODE, (call, caller) -> remove(call.id()));
        new RehearsalOrders(broker, loop).serve(calls);
        broker.health().register(this::report);
    }

    /** Comes under a log's lock, which a step may be waiting for. */
    private void beforeTruncation(Path segment) {
        try {
            ClonePart part = part().orElse(null);
            if (part != null) {
                synchronized (truncating) {
                    part.beforeTruncation(segment);
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("The rehearsal's clone could not be stopped before a truncation: {}", e.toString());
        }
    }

    private void report(Link link, Health.Report report) {
        CloneFolder.Terms terms = running;
        if (terms != null) {
            report.problems()
                    .add(new Problem(
                            "rehearsal",
                            false,
                            "Rehearsal %s shares the machines of the %s until %s."
                                    .formatted(
                                            terms.id(),
                                            link.phase().writerSide() ? "writer" : "standby",
                                            CloneFolder.time(terms.expiresMs())),
                            "End it with 'twinlog rehearsal discard --link %s' there%s."
                                    .formatted(
                                            terms.link(),
                                            link.phase().writerSide()
                                                    ? " now, since it competes with production"
                                                    : " when you are done")));
        }
    }

    @Override
    public synchronized void start() {
        broker.service(Mirror.class).beforeTruncating(this::beforeTruncation);
        if (CloneFolder.find(broker.server().config().logDirs()).isPresent()) {
            watchSoon();
        }
    }

    /** The driver starts one only when none runs, so whatever is here is left over. */
    private synchronized Prepared prepare(PrepareClone call) throws IOException {
        removeAll();
        build = new CloneBuild(broker, broker.service(Coverage.class), loop, call);
        watchSoon();
        Prepared prepared = step(call.id(), CloneBuild::prepare);
        running = part().map(ClonePart::terms).orElse(null);
        return prepared;
    }

    private synchronized <R> R step(String id, Step<R> step) {
        if (build == null || !build.id().equals(id)) {
            throw new NoAnswer("broker " + broker.brokerId() + " has restarted");
        }
        try {
            return step.run(build);
        } catch (IOException e) {
            throw new NoAnswer("broker " + broker.brokerId() + " could not make its part: " + e);
        }
    }

    private synchronized Tally tally(TallyClone call) throws IOException {
        ClonePart part = part().filter(found -> found.terms().id().equals(call.id()))
                .orElseThrow(() -> new NoAnswer("broker " + broker.brokerId() + " has no part of it"));
        return call.ending() == null ? part.tally() : part.end(call.ending());
    }

    private synchronized Done remove(String id) throws IOException {
        if (part().filter(other -> !other.terms().id().equals(id)).isEmpty()) {
            removeAll();
        }
        return Done.DONE;
    }

    private void removeAll() throws IOException {
        build = null;
        running = null;
        part().ifPresent(part -> part.folder().abandon());
        for (String logDir : broker.server().config().logDirs()) {
            for (Path place : CloneFolder.places(Path.of(logDir).toAbsolutePath())) {
                if (Files.isDirectory(place)) {
                    Utils.delete(place.toFile());
                }
            }
        }
    }

    private Optional<ClonePart> part() {
        return CloneFolder.find(broker.server().config().logDirs())
                .flatMap(folder ->
                        folder.read(CloneFolder.Terms.class).map(terms -> new ClonePart(folder, terms, loop)));
    }

    /** Only while there is a part. */
    private synchronized void watchSoon() {
        if (!watching) {
            watching = true;
            loop.schedule(WATCH_PAUSE, this::watch);
        }
    }

    private void watch() {
        try {
            Optional<ReviewClone> review = endIfDue();
            if (review.isPresent()
                    && !broker.network()
                            .await(Address.DRIVER, review.get(), RehearsalOrders.STEP_LIMIT)
                            .runs()) {
                remove(review.get().id());
            }
        } catch (IOException | Refusal e) {
            LOG.warn("The rehearsal's clone could not be looked after: {}", e.toString());
        }
    }

    /** The disk is freed without anyone's answer, and even if what ran cannot be counted. */
    private synchronized Optional<ReviewClone> endIfDue() throws IOException {
        watching = false;
        ClonePart part = part().orElse(null);
        running = part == null ? null : part.terms();
        if (part == null) {
            return Optional.empty();
        }
        watchSoon();
        Ending ending = part.ending().orElse(null);
        if (ending != null) {
            try {
                part.end(ending);
            } catch (IOException | RuntimeException e) {
                LOG.warn(
                        "What ran in rehearsal {} could not be counted: {}",
                        part.terms().id(),
                        e.toString());
                removeAll();
            }
        }
        return Optional.of(new ReviewClone(part.terms().id(), part.terms().link(), ending));
    }
}
