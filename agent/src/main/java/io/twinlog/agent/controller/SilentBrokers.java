package io.twinlog.agent.controller;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Done;
import io.twinlog.core.gray.Bypasses;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.receipts.Neighbours.ReportSilence;
import io.twinlog.core.receipts.SilenceReports;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.controller.TwinlogSessions;
import org.apache.kafka.controller.TwinlogSessions.Seat;
import org.apache.kafka.metadata.Replicas;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences a standby's broker as soon as its neighbours find it silent, as Kafka would at the end of its session. If it lives,
 * its next heartbeat unfences it. Where that would touch more than copies, it only leaves their ISRs, until it fetches again.
 */
final class SilentBrokers {
    private static final Logger LOG = LoggerFactory.getLogger(SilentBrokers.class);

    private final MetadataLog log;
    private final TwinlogSessions sessions;
    private final LongSupplier clock;
    private final SilenceReports reports = new SilenceReports();

    SilentBrokers(MetadataLog log, TwinlogSessions sessions, LongSupplier clock) {
        this.log = log;
        this.sessions = sessions;
        this.clock = clock;
    }

    CompletableFuture<Done> hear(ReportSilence call) {
        return log.write("ReportSilence", batch -> fence(call, batch)).thenApply(MetadataLog.Written::answer);
    }

    private Done fence(ReportSilence call, Batch batch) {
        int broker = call.silent().broker();
        OptionalLong heartbeat =
                sessions.lastHeartbeatNanos(broker, call.silent().epoch());
        if (heartbeat.isEmpty() || !reports.confirm(call, heartbeat.getAsLong(), clock.getAsLong())) {
            throw new NoAnswer("not everyone finds broker " + broker + " silent");
        }
        List<Link> links = log.links();
        Predicate<Seat> needed = needed(links);
        Optional<String> objection = objection(broker, links, needed);
        if (objection.isPresent()) {
            leaveCopies(broker, links, needed, objection.get(), batch);
            return Done.DONE;
        }
        sessions.fence(broker, batch::addAll);
        log.hurry();
        LOG.warn(
                "A broker of the standby does not answer, so it is fenced: broker={} silent_ms={}",
                broker,
                call.silentMs());
        return Done.DONE;
    }

    /**
     * Whether an ISR would stay below its minimum without a seat. A bypassed broker joins as soon as it is needed, but only
     * under a leader that answers. No receipt is given meanwhile.
     */
    private Predicate<Seat> needed(List<Link> links) {
        Map<LinkSpec, Bypasses> bypasses =
                links.stream().collect(Collectors.toMap(Link::spec, link -> SlowBrokers.stored(log, link)));
        return seat -> {
            long standIns = bypasses.entrySet().stream()
                    .filter(each -> MetadataLog.isCopy(each.getKey(), seat.topic()))
                    .flatMap(each -> each.getValue().brokers().stream())
                    .map(Bypasses.Bypass::broker)
                    .filter(id -> Replicas.contains(seat.partition().replicas, id)
                            && !Replicas.contains(seat.partition().isr, id)
                            && log.quorum().isActive(id))
                    .count();
            int others = seat.partition().isr.length - 1;
            return others == 0 || others + standIns < seat.minInSync();
        };
    }

    /** Why only Kafka may fence it. */
    private Optional<String> objection(int broker, List<Link> links, Predicate<Seat> needed) {
        if (!links.stream().allMatch(link -> link.phase().mirrors())) {
            return Optional.of("this cluster writes a link, whose leaders move only when Kafka says so");
        }
        for (Seat seat : sessions.seats(broker)) {
            String topic = seat.topic();
            if (needed.test(seat)) {
                return Optional.of(topic + " would have too few replicas in sync");
            }
            if (!Internal.isInternal(topic)
                    && links.stream().noneMatch(link -> link.spec().coversTopic(topic))) {
                return Optional.of(topic + " is no copy, so an election could lose its writes with acks=1");
            }
        }
        return Optional.empty();
    }

    /** What does not fit follows at the next report. */
    private void leaveCopies(int broker, List<Link> links, Predicate<Seat> needed, String objection, Batch batch) {
        List<LinkSpec> awaited = links.stream()
                .filter(link -> link.phase().mirrors() && link.spec().synchronous())
                .map(Link::spec)
                .toList();
        List<ApiMessageAndVersion> changes = sessions.planLeaving(
                broker,
                seat -> !needed.test(seat)
                        && awaited.stream().anyMatch(link -> MetadataLog.isCopy(link, seat.topic())));
        if (changes.isEmpty()) {
            throw new NoAnswer(objection);
        }
        changes.forEach(change -> batch.offer(List.of(change)));
        log.hurry();
        LOG.warn(
                "A broker of the standby does not answer, so it leaves its copies' ISRs: broker={} partitions={} not_fenced_since=\"{}\"",
                broker,
                changes.size(),
                objection);
    }
}
