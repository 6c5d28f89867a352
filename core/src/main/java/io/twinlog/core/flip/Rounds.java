package io.twinlog.core.flip;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.sync.Names;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Steps that go to every live broker, each of which does the part that it leads. */
final class Rounds {
    private Rounds() {}

    /**
     * Asks every live broker once. It ends as soon as the answers are enough, so that a broker that has died unnoticed
     * holds up no step that others have taken over. Otherwise it fails when all have had their say.
     */
    static <R> CompletableFuture<Done> ask(
            Site site, Call<R> step, Duration timeout, Consumer<R> collect, BooleanSupplier enough) {
        return ask(site, id -> site.call(new Address.Broker(id), step, timeout), collect, enough);
    }

    static <R> CompletableFuture<Done> ask(
            Site site, IntFunction<CompletableFuture<R>> step, Consumer<R> collect, BooleanSupplier enough) {
        CompletableFuture<Done> outcome = new CompletableFuture<>();
        List<CompletableFuture<Done>> answers = new ArrayList<>();
        for (int id : new TreeSet<>(site.cluster.liveBrokers())) {
            answers.add(step.apply(id).handle((answer, failure) -> {
                if (failure != null) {
                    throw new NoAnswer("broker " + id + ": " + Words.cause(failure));
                }
                if (!outcome.isDone()) {
                    collect.accept(answer);
                    if (enough.getAsBoolean()) {
                        outcome.complete(Done.DONE);
                    }
                }
                return Done.DONE;
            }));
        }
        Futures.all(answers).whenComplete((all, failure) -> {
            if (!outcome.isDone()) {
                outcome.completeExceptionally(failure != null ? failure : incomplete(site));
            }
        });
        return outcome;
    }

    /** A partition without a leader can hold a step up for good, and only an operator can end that. */
    private static NoAnswer incomplete(Site site) {
        List<String> leaderless = site.cluster.leaderless();
        return new NoAnswer(
                leaderless.isEmpty()
                        ? "some partitions are not ready; 'twinlog status' says why"
                        : "no broker leads " + Names.some(leaderless) + "; start the brokers that hold them");
    }

    /** Asks every live broker once, and fails if one of them does. */
    static <R> CompletableFuture<List<R>> askAll(Site site, Call<R> step, Duration timeout) {
        return Futures.all(new TreeSet<>(site.cluster.liveBrokers())
                .stream()
                        .map(id -> site.call(new Address.Broker(id), step, timeout))
                        .toList());
    }

    /** Fails unless each live broker has seen this state of the link, and who is fenced. So none follows a leader that has not. */
    static CompletableFuture<Done> confirmView(Site site, LinkVersion link) {
        return askAll(site, new DriverCalls.ConfirmView(link, false, site.cluster.metadataOffset()), Site.QUICK)
                .thenApply(all -> Done.DONE);
    }

    /** Rounds of a coordinators' step. One succeeds when, with the earlier ones, it has done each of their partitions. */
    static Supplier<CompletableFuture<Done>> coordinators(
            Site site, Call<Steps.Coordinated> step, Consumer<List<String>> names) {
        return coordinators(site, (int id) -> site.call(new Address.Broker(id), step, Site.LONG), names);
    }

    static Supplier<CompletableFuture<Done>> coordinators(
            Site site, IntFunction<CompletableFuture<Steps.Coordinated>> step, Consumer<List<String>> names) {
        Set<Integer> done = new HashSet<>();
        AtomicInteger total = new AtomicInteger();
        Set<String> obstacles = new TreeSet<>();
        Consumer<Steps.Coordinated> collect = answer -> {
            Optional.ofNullable(answer.obstacle()).ifPresent(obstacles::add);
            done.addAll(answer.done());
            names.accept(answer.names());
            total.accumulateAndGet(answer.total(), Math::max);
        };
        return () -> {
            obstacles.clear();
            return ask(site, step, collect, () -> done.size() >= total.get())
                    .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                            obstacles.isEmpty()
                                    ? failure
                                    : new NoAnswer(obstacles.iterator().next())));
        };
    }

    static Set<PartitionId> partitions(Site site, Link link) {
        return partitions(site, link, topic -> true);
    }

    static Set<PartitionId> partitions(Site site, Link link, Predicate<String> wanted) {
        Set<PartitionId> all = new HashSet<>();
        for (LocalCluster.Topic topic : site.cluster.topics(link.name())) {
            for (int index = 0; wanted.test(topic.name()) && index < topic.partitions(); index++) {
                all.add(new PartitionId(topic.id(), index));
            }
        }
        return all;
    }
}
