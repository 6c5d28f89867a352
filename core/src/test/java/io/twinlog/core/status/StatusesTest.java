package io.twinlog.core.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Fixtures;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StatusesTest {
    private static final List<LocalCluster.Topic> TOPICS = List.of(new LocalCluster.Topic("orders", new UUID(1, 1), 2));
    private static final Findings NOTHING = lags();

    @Test
    void lagIsTheSumWithTheWorstPartitionFirst() {
        LinkStatus status = status(
                Phase.FOLLOWING, Phase.WRITING, Findings.merge(List.of(lags(lag(0, 3)), lags(lag(1, 40)))), NOTHING);
        assertThat(status.lagRecords()).isEqualTo(43);
        assertThat(status.lags()).extracting(PartitionLag::partition).containsExactly(1, 0);
    }

    @Test
    void aPartitionThatNoBrokerReportsMakesLagUnknown() {
        LinkStatus status = status(Phase.FOLLOWING, Phase.WRITING, lags(lag(0, 0)), NOTHING);
        assertThat(status.lagRecords()).isNull();
        assertThat(status.lags().get(0)).isEqualTo(new PartitionLag("orders", 1, null, null));
        assertThat(Metric.sample(status).get(Metric.LAG_RECORDS.series("main", "")))
                .isNaN();
        assertThat(Metric.sample(status).get(Metric.MAX_LAG_MS.series("main", "")))
                .isNaN();
    }

    @Test
    void lagIsUnknownWhileTheWriterIsSilent() {
        assertThat(status(Phase.FOLLOWING, null, lags(lag(0, 0), lag(1, 0)), null)
                        .lagRecords())
                .isNull();
    }

    @Test
    void theWriterShowsTheStandbysLag() {
        assertThat(status(Phase.WRITING, Phase.FOLLOWING, NOTHING, lags(lag(0, 1), lag(1, 2)))
                        .lagRecords())
                .isEqualTo(3);
        assertThat(status(Phase.WRITING, Phase.FOLLOWING, NOTHING, null).lagRecords())
                .isNull();
    }

    @Test
    void aStandbyThatDoesNotReportInTimeIsNotTakenForSound() {
        assertThat(status(Phase.WRITING, Phase.FOLLOWING, NOTHING, null).problems())
                .anyMatch(problem -> problem.blocking() && problem.code().equals("peer-slow"));
    }

    @Test
    void oneBrokersFailingSyncIsNotHiddenByTheOthers() {
        Findings merged =
                Findings.merge(List.of(sync(5L, null), sync(Statuses.STALLED_MS + 1, "no leader"), sync(7L, null)));
        assertThat(status(Phase.FOLLOWING, Phase.WRITING, merged, NOTHING).problems())
                .singleElement()
                .satisfies(problem -> {
                    assertThat(problem.blocking()).isTrue();
                    assertThat(problem.text()).contains("groups", "30 s ago", "no leader");
                });
    }

    @Test
    void aDeadWriterDoesNotBlockAFailover() {
        assertThat(status(Phase.FOLLOWING, null, sync(600_000L, "no answer"), null)
                        .problems())
                .isEmpty();
    }

    @Test
    void timesMergeToTheHighestAndCountsToTheSum() {
        Findings one = new Findings(List.of(), Map.of("age_ms", 5L, "records", 5L), List.of(), List.of());
        assertThat(Findings.merge(List.of(one, one)).figures()).isEqualTo(Map.of("age_ms", 5L, "records", 10L));
    }

    @Test
    void aCutLineBlocksAFailoverAndItsLossGrows() {
        LinkStatus status = behindSilentWriter(300L, 0L);

        assertThat(status.problems().get(0).code()).isEqualTo(Problem.LINE_CUT);
        assertThat(status.problems().get(0).blocking()).isTrue();
        assertThat(status.problems()).noneMatch(problem -> problem.remedy().contains("twinlog failover"));
        assertThat(status.lossMs()).isEqualTo(60_000);
    }

    @Test
    void aDeadWritersLossEndsWithItsLease() {
        LinkStatus status = behindSilentWriter(59_000L, 55_000L);

        assertThat(status.problems().get(0).code()).isEqualTo(Problem.NO_WRITER);
        assertThat(status.problems()).noneMatch(Problem::blocking);
        assertThat(status.lossMs()).isEqualTo(5_000);
    }

    @Test
    void aLevelStandbyOfADeadWriterIsNotSaidToLoseWrites() {
        LinkSpec synchronous = Fixtures.everything()
                .with(new FailoverPolicy(FailoverPolicy.Mode.OFF, null, 4_000, LinkMode.SYNC, 1_000));

        assertThat(behindSilentWriter(synchronous, 59_000L, 55_000L)
                        .problems()
                        .get(0)
                        .remedy())
                .contains("loses nothing that was acknowledged");
        assertThat(behindSilentWriter(59_000L, 55_000L).problems().get(0).remedy())
                .contains("loses up to 5.0 s");
    }

    @Test
    void withoutTheWitnessNoFailoverIsAdvised() {
        assertThat(behindSilentWriter(null, null).problems())
                .singleElement()
                .satisfies(problem -> assertThat(problem.remedy()).contains("may still be taking writes"));
    }

    @Test
    void aClusterWithoutALeaseIsNotTheWriter() {
        LinkStatus status = status(Phase.WRITING, null, figure(Writers.LEASED_BROKERS, 0), null);

        assertThat(status.problems().get(0).code()).isEqualTo(Problem.NO_WRITER);
        assertThat(Metric.sample(status).get(Metric.WRITER.series("main", ""))).isZero();
    }

    @Test
    void aLinkWhosePatternsMatchNothingIsNotReadyAndMixedReleasesShow() {
        LinkSpec all = Fixtures.everything();
        ObjectNode misspelt = Json.TEXT.valueToTree(all);
        misspelt.putPOJO("topics", new NameFilter(List.of("payments,debits"), List.of()));
        Link link = Fixtures.link(Json.read(Json.write(misspelt), LinkSpec.class), Phase.FOLLOWING);
        var protocol =
                new Steps.ProtocolView(link, true, new LinkState(1, Phase.WRITING, 1), List.of(), List.of(), null);

        assertThat(Statuses.of("here", protocol, List.of(), NOTHING, NOTHING, Map.of("a", "0.3.0", "b", "0.3.1"))
                        .problems())
                .extracting(Problem::code, Problem::blocking)
                .containsExactly(tuple("no-topics", true), tuple("upgrade-unfinished", false));
    }

    private static LinkStatus behindSilentWriter(Long renewedMs, Long leaseEndedMs) {
        return behindSilentWriter(Fixtures.everything(), renewedMs, leaseEndedMs);
    }

    private static LinkStatus behindSilentWriter(LinkSpec spec, Long renewedMs, Long leaseEndedMs) {
        var protocol = new Steps.ProtocolView(
                Fixtures.link(spec, Phase.FOLLOWING),
                true,
                null,
                List.of(),
                List.of(new Problem("peer-silent", false, "It is silent.", "Run 'twinlog failover'.")),
                null,
                renewedMs,
                renewedMs,
                leaseEndedMs,
                null);
        return Statuses.of("here", protocol, TOPICS, figure(KeptUntil.FIGURE, 60_000), null, Map.of());
    }

    private static Findings figure(String name, long value) {
        return new Findings(List.of(), Map.of(name, value), List.of(), List.of());
    }

    private static LinkStatus status(Phase phase, Phase peerPhase, Findings local, Findings peer) {
        LinkState peerState = peerPhase == null ? null : new LinkState(1, peerPhase, 1);
        var protocol = new Steps.ProtocolView(
                Fixtures.link(Fixtures.everything(), phase), true, peerState, List.of(), List.of(), null);
        return Statuses.of("here", protocol, TOPICS, local, peer, Map.of());
    }

    private static PartitionLag lag(int partition, long records) {
        return new PartitionLag("orders", partition, records, records);
    }

    private static Findings lags(PartitionLag... lags) {
        return new Findings(List.of(lags), Map.of(), List.of(), List.of());
    }

    private static Findings sync(Long ageMs, String error) {
        return new Findings(List.of(), Map.of(), List.of(new SyncHealth("groups", ageMs, error)), List.of());
    }
}
