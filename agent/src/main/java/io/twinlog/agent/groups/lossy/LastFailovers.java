package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.share.ShareFetches;
import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Tells a partition's leader of a link's last failover, which only the coordinators' marks remember after a later flip. */
final class LastFailovers {
    private static final int MAX_REMEMBERED = 1000;

    /** To the coordinator of the marks' group. */
    record FindLastFailover(String link, UUID linkId, int generation) implements Call<Found> {}

    /** @param generation the one that it began; 0 if there was none */
    record Found(int generation) {}

    private final Broker broker;
    private final Recent<FindLastFailover, Found> known = new Recent<>(MAX_REMEMBERED);

    LastFailovers(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        broker.provide(SequenceGaps.Failovers.class, this::last);
        broker.provide(LastFailovers.class, this);
        broker.calls().serveAsync(FindLastFailover.class, Access.NODE, (call, caller) -> {
            Link link = broker.view().chosen(call.link());
            Coordinator coordinator = coordinators.of(link, GroupMark.group(link.spec()));
            if (coordinator == null || !link.spec().id().equals(call.linkId())) {
                throw new NoAnswer("this broker does not have that mark");
            }
            return coordinator.ask(shard -> find(shard, call.generation()));
        });
    }

    private static Found find(Shard shard, int generation) {
        GroupMark mark = shard.mark();
        if (mark == null || !mark.writes(generation)) {
            throw new NoAnswer("this coordinator has yet to settle");
        }
        GroupMark.Failover failover = mark.failover();
        return new Found(failover == null ? 0 : failover.generation());
    }

    /** Whether a failover may have ended that generation, or a later one. Asks in the background if that is not known. */
    boolean maySince(Link link, int generation) {
        return generation < last(link).orElse(Integer.MAX_VALUE);
    }

    private OptionalInt last(Link link) {
        Found last = find(link).exceptionally(silence -> null).getNow(null);
        return last == null ? OptionalInt.empty() : OptionalInt.of(last.generation());
    }

    /** Once it has succeeded, it is done at once for the rest of the generation. */
    CompletableFuture<Found> find(Link link) {
        var question = new FindLastFailover(link.name(), link.spec().id(), link.generation());
        Found last = known.get(question);
        return last != null
                ? CompletableFuture.completedFuture(last)
                : ShareFetches.askCoordinator(broker, GroupMark.group(link.spec()), question)
                        .thenApply(found -> {
                            known.put(question, found);
                            return found;
                        });
    }
}
