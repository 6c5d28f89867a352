package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.call.Unfit;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A switchover's last defence. While the writer can still reopen, the standby tries its cuts as a dry run. */
final class Rehearsal {

    /** For a leader that is changing. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration RECHECK = Duration.ofMillis(20);
    private static final Duration TIMEOUT = Duration.ofSeconds(4);
    private static final int MOST_NAMED = 3;

    private final Site site;
    private final Link link;
    private final Positions point;
    private final Stragglers stragglers;

    Rehearsal(Site site, Link link, Positions point) {
        this.site = site;
        this.link = link;
        this.point = point;
        stragglers = new Stragglers(site);
    }

    static boolean refused(Throwable failure) {
        return Futures.cause(failure) instanceof Unfit;
    }

    /** Refused unless every partition would open at the final point. */
    CompletableFuture<Done> run() {
        return findUnfit()
                .thenCompose(unfit -> unfit.isEmpty()
                        ? completedFuture(Done.DONE)
                        : awaitPoint().thenCompose(seen -> insist(site.loop.nanos() + PATIENCE.toNanos(), seen)));
    }

    /** A broker whose metadata lags goes by an earlier point. Ends with whether all have this one. */
    private CompletableFuture<Boolean> awaitPoint() {
        return site.call(Address.CONTROLLER, new Store.ReadLinks(), Site.QUICK)
                .thenCompose(read -> askAll(new DriverCalls.ConfirmView(link.at(), false, read.offset())))
                .thenApply(answers -> !answers.contains(Optional.empty()));
    }

    private CompletableFuture<Done> insist(long deadlineNanos, boolean allHavePoint) {
        return findUnfit().thenCompose(unfit -> {
            if (unfit.isEmpty()) {
                return completedFuture(Done.DONE);
            }
            if (deadlineNanos - site.loop.nanos() < 0) {
                throw allHavePoint
                        ? refusal(unfit)
                        : new NoAnswer("a broker of the standby has yet to see the final point");
            }
            return site.sleep(RECHECK).thenCompose(waited -> insist(deadlineNanos, allHavePoint));
        });
    }

    /** A silent broker matters only if it leads a partition, and Kafka then moves that. */
    private CompletableFuture<Map<String, String>> findUnfit() {
        return askAll(new Steps.CutPartitions(link.at(), null, true, true)).thenApply(answers -> {
            Map<PartitionId, Position> cuts = new HashMap<>();
            Map<String, String> unfit = new TreeMap<>();
            answers.stream().flatMap(Optional::stream).forEach(answer -> {
                cuts.putAll(answer.positions().byPartition());
                unfit.putAll(answer.unfit());
            });
            Map<String, String> shortfalls = shortfalls(cuts);
            if (!shortfalls.isEmpty() && answers.contains(Optional.empty())) {
                throw new NoAnswer("a broker of the standby has not tried its cuts");
            }
            shortfalls.forEach(unfit::putIfAbsent);
            return unfit;
        });
    }

    private <R> CompletableFuture<List<Optional<R>>> askAll(Call<R> call) {
        return Futures.all(site.cluster.liveBrokers().stream()
                .sorted()
                .map(id -> stragglers
                        .unlessSilent(id, site.call(new Address.Broker(id), call, TIMEOUT))
                        .handle((answer, failure) -> Optional.ofNullable(answer)))
                .toList());
    }

    private Map<String, String> shortfalls(Map<PartitionId, Position> cuts) {
        Map<String, String> reasons = new HashMap<>();
        for (LocalCluster.Topic topic : site.cluster.topics(link.name())) {
            for (int index = 0; index < topic.partitions(); index++) {
                PartitionId id = new PartitionId(topic.id(), index);
                Position end = point.get(id);
                Position cut = cuts.get(id);
                if (end != null && (cut == null || cut.offset() < end.offset())) {
                    reasons.put(
                            topic.name() + "-" + index,
                            cut == null
                                    ? "it would stay closed"
                                    : "it would be cut at " + cut.offset() + " of " + end.offset());
                }
            }
        }
        return reasons;
    }

    private static Refusal refusal(Map<String, String> unfit) {
        String some = String.join(
                "; ",
                unfit.entrySet().stream()
                        .limit(MOST_NAMED)
                        .map(each -> each.getKey() + ": " + each.getValue())
                        .toList());
        String more = unfit.size() > MOST_NAMED ? "; and " + (unfit.size() - MOST_NAMED) + " more" : "";
        return new Unfit("The standby could not open with all that the writer has (" + some + more
                + "), so the writer reopened and nothing changed; " + "see 'twinlog status' on the standby.");
    }
}
