package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.LinkChecks.Commits;
import io.twinlog.core.call.LinkChecks.FindCommits;
import io.twinlog.core.link.Mark;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Says whether a standby's copies hold any committed transaction. What cannot be read in time may. */
final class CopiedCommits {
    private static final Duration READING = Duration.ofSeconds(5);

    private CopiedCommits() {}

    static void serve(Broker broker, ReplicaCoverage coverage) {
        broker.calls()
                .serve(
                        FindCommits.class,
                        Access.NODE,
                        (call, caller) -> new Commits(
                                call.own() ? here(broker, coverage, call.link()) : everywhere(broker, call.link())));
    }

    private static List<String> everywhere(Broker broker, String link) {
        return Futures.await(Futures.all(broker.liveBrokers().stream()
                        .map(id -> broker.network()
                                .call(new Address.Broker(id), new FindCommits(link, true), READING.multipliedBy(2)))
                        .toList()))
                .stream()
                .flatMap(found -> found.partitions().stream())
                .toList();
    }

    private static List<String> here(Broker broker, ReplicaCoverage coverage, String name) {
        long deadline = System.nanoTime() + READING.toNanos();
        return Stream.ofNullable(broker.view().link(name))
                .flatMap(link -> Leader.of(broker, link).stream())
                .filter(leader -> coverage.replica(leader.log())
                                .kept(Mark.START, System.nanoTime() - deadline < 0)
                                .cutOffset()
                        < leader.log().logEndOffset())
                .limit(1)
                .map(leader -> leader.name().toString())
                .toList();
    }
}
