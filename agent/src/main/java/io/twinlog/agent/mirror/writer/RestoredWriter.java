package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.History;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.mirror.writer.Restores.RaiseStamp;
import io.twinlog.agent.mirror.writer.Restores.Stamp;
import io.twinlog.core.Futures;
import io.twinlog.core.lease.NamedStamps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Stamps;
import io.twinlog.core.report.Event;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writer's half of {@link Restores}: raises its stamp, and closes what a backup may lack until someone has chosen. */
public final class RestoredWriter {
    private final Broker broker;
    private final Restores restores;
    private final NamedStamps named = new NamedStamps();

    private final AtomicLong namings = new AtomicLong();

    private volatile @Nullable Closed closed;

    /** Stored on a restored writer. */
    record Held(
            long standbyStamp,
            Set<PartitionId> partitions,
            @Nullable Set<PartitionId> same) {}

    /** @param behind the links in which only what is {@code same} takes writes */
    private record Closed(
            Object settings, long namings, Set<PartitionId> differing, Set<UUID> behind, Set<PartitionId> same) {}

    RestoredWriter(Broker broker, Restores restores) {
        this.broker = broker;
        this.restores = restores;
        broker.calls().serve(RaiseStamp.class, Access.NODE, (call, caller) -> raise(call));
    }

    boolean isKnown(Link link) {
        return held(broker.view(), link).findAny().isPresent()
                || lacked(broker.view(), link).isPresent();
    }

    private Stamp raise(RaiseStamp call) {
        if (Restores.stamp(broker.view(), written(call)) < call.standbyStamp()) {
            restores.awaitCommitted();
        }
        Link link = written(call);
        Stamp own = Stamp.of(broker.view(), link);
        if (own.value() < call.standbyStamp()) {
            hold(link, call);
        } else if (own.value() == call.standbyStamp()
                && held(broker.view(), link).noneMatch(held -> held.standbyStamp() > own.value())) {
            restores.store(link, own.value() + 1, Map.of());
            return new Stamp(own.value() + 1, own.accepted());
        }
        return own;
    }

    private Link written(RaiseStamp call) {
        return Restores.written(broker.view(), call.link(), call.generation());
    }

    private void hold(Link link, RaiseStamp call) {
        Closed now = closed();
        Set<PartitionId> more = call.differing().stream()
                .filter(id -> !now.differing().contains(id))
                .collect(Collectors.toSet());
        Set<PartitionId> same =
                each(call.same()).filter(id -> !now.same().contains(id)).collect(Collectors.toSet());
        if (!more.isEmpty()
                || !same.isEmpty()
                || held(broker.view(), link).noneMatch(held -> held.standbyStamp() >= call.standbyStamp())) {
            Held held = new Held(call.standbyStamp(), more, call.same() == null ? null : same);
            Attachments.store(
                    broker, link, Map.of(Restores.prefix(Restores.HELD, link) + UUID.randomUUID(), Json.write(held)));
        }
    }

    /** On the writer, from a grantor. It comes before the lease, so a backup takes no write even behind a cut line. */
    public void standbyHas(Link link, long stamp) {
        if (named.heard(link, stamp)) {
            namings.incrementAndGet();
        }
    }

    /** On the writer: the standby's stamp, if this cluster's metadata lacks it. */
    OptionalLong lacked(LinkView view, Link link) {
        long own = Restores.stamp(view, link);
        return LongStream.concat(
                        held(view, link).filter(held -> held.same() != null).mapToLong(Held::standbyStamp),
                        LongStream.of(named.required(link)))
                .filter(standbys -> standbys > own)
                .max();
    }

    /** On the writer: whether a log serves nothing until the operator has chosen, or the standby has compared it. Cheap. */
    boolean isClosed(Link link, PartitionId id) {
        Closed now = closed();
        return now.behind().contains(link.spec().id())
                && (now.differing().contains(id) || !now.same().contains(id));
    }

    boolean isAnyClosed() {
        return !closed().behind().isEmpty();
    }

    private Closed closed() {
        LinkView view = broker.view();
        long heard = namings.get();
        Closed known = closed;
        if (known == null || known.settings() != view.image().configs() || known.namings() != heard) {
            List<Held> all =
                    view.links().stream().flatMap(link -> held(view, link)).toList();
            known = new Closed(
                    view.image().configs(),
                    heard,
                    all.stream().flatMap(held -> held.partitions().stream()).collect(Collectors.toSet()),
                    view.links().stream()
                            .filter(link -> lacked(view, link).isPresent())
                            .map(link -> link.spec().id())
                            .collect(Collectors.toSet()),
                    all.stream().flatMap(held -> each(held.same())).collect(Collectors.toSet()));
            closed = known;
        }
        return known;
    }

    private static Stream<PartitionId> each(@Nullable Set<PartitionId> ids) {
        return ids == null ? Stream.empty() : ids.stream();
    }

    /** On the writer: lets it go on as it is, if it is known to be restored, and returns whether it was. Blocks. */
    boolean accept(Link link, Caller caller) {
        OptionalLong lacked = LongStream.concat(
                        held(broker.view(), link).mapToLong(Held::standbyStamp), lacked(broker.view(), link).stream())
                .max();
        if (lacked.isEmpty()) {
            return false;
        }
        long stamp = Stamps.accepting(lacked.getAsLong(), System.currentTimeMillis());
        Futures.await(broker.service(History.class)
                .record(new Event(
                        Acceptance.eventPrefix(link) + stamp,
                        System.currentTimeMillis(),
                        link.name(),
                        link.generation(),
                        "restore-accepted",
                        caller.principal() + " chose this restored cluster's records over the standby's.",
                        List.of(),
                        null)));
        restores.store(
                link, stamp, new Acceptance(link.generation(), stamp, Acceptance.Stage.DONE).at(Acceptance.Stage.DONE));
        return true;
    }

    private static Stream<Held> held(LinkView view, Link link) {
        return link.state().inOffice()
                ? Restores.names(view, link, Restores.prefix(Restores.HELD, link))
                        .flatMap(name -> view.attachment(link.name(), name, Held.class).stream())
                : Stream.empty();
    }
}
