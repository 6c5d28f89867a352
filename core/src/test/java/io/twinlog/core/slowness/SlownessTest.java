package io.twinlog.core.slowness;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import io.twinlog.core.waits.BrokerWaits;
import io.twinlog.core.waits.Histogram;
import io.twinlog.core.waits.LinkWaits;
import io.twinlog.core.waits.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlownessTest {
    private static final int NOBODY = 0;

    /** What is added to a sound pair's wait, in ms. */
    private interface Fault {
        double ms(Stage stage, int timer, int peer);
    }

    private int brokers = 3;
    private int slices = Histogram.SLICES;
    private int appends = 20;
    private BrokerWaits.Tcp tcp = new BrokerWaits.Tcp(0, "cubic");

    private List<BrokerWaits> cluster(int first, Fault fault) {
        return IntStream.range(first, first + brokers)
                .mapToObj(id -> broker(id, first, fault))
                .toList();
    }

    private BrokerWaits broker(int id, int first, Fault fault) {
        LinkWaits waits = new LinkWaits();
        boolean writer = first == 101;
        int twin = writer ? id + 100 : id - 100;
        for (int slice = 0; slice < slices; slice++) {
            for (int i = 0; i < 20; i++) {
                waits.record(Stage.PAUSE, nanos(0.2 + fault.ms(Stage.PAUSE, id, NOBODY)));
                for (int peer = 101; !writer && peer < 101 + brokers; peer++) {
                    waits.record(Stage.ROUND_TRIP, peer, nanos(60 + fault.ms(Stage.ROUND_TRIP, id, peer)));
                }
            }
            for (int i = 0; i < appends; i++) {
                for (Stage own : List.of(Stage.APPEND, Stage.QUEUE, Stage.REPLICATION)) {
                    waits.record(own, nanos(2 + fault.ms(own, id, NOBODY)));
                }
                for (int step = 1; step < Math.min(brokers, 8); step++) {
                    int follower = first + (id - first + step) % brokers;
                    waits.record(Stage.FOLLOWER, follower, nanos(2 + fault.ms(Stage.FOLLOWER, id, follower)));
                }
                Stage crossing = writer ? Stage.RECEIPT : Stage.LINE_QUEUE;
                waits.record(crossing, twin, nanos((writer ? 65 : 1) + fault.ms(crossing, id, twin)));
            }
            waits.endSlice();
        }
        return Json.read(Json.write(waits.recent(id, tcp)), BrokerWaits.class);
    }

    private static long nanos(double ms) {
        return (long) (ms * 1e6);
    }

    private Slowness judge(Fault fault) {
        return Slowness.of(cluster(101, fault), cluster(201, fault), false);
    }

    private List<String> found(Fault fault) {
        List<Problem> problems = judge(fault).problems();
        assertThat(problems).noneMatch(Problem::blocking);
        return problems.stream()
                .map(problem -> problem.code() + " " + problem.text() + " " + problem.remedy())
                .toList();
    }

    private void assertOnly(Fault fault, String... words) {
        assertThat(found(fault)).singleElement().asString().contains(words);
    }

    private static Fault stutters(int broker) {
        return (stage, timer, peer) -> timer == broker || peer == broker ? 200 : 0;
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 48})
    void aBrokerThatStandsStillIsNamedAndItsPartnersAreNot(int size) {
        brokers = size;
        assertOnly(stutters(201), "slow-broker The standby's broker 201", "standing still");
        assertOnly(stutters(101), "slow-broker The writer's broker 101", "standing still");
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 48})
    void aSlowFollowerIsToldFromASlowLeader(int size) {
        brokers = size;
        tcp = new BrokerWaits.Tcp(1, "cubic");
        assertOnly(
                (stage, timer, peer) -> (stage == Stage.FOLLOWER && peer == 202)
                                || (stage == Stage.REPLICATION && timer > 200)
                                || stage == Stage.RECEIPT
                        ? 300
                        : 0,
                "broker 202 is slow: as a follower, it takes 302 ms");
        assertOnly(
                (stage, timer, peer) -> stage == Stage.FOLLOWER && timer == 202 ? 300 : 0, "202 is slow: as a leader");
    }

    @Test
    void aSlowDiskOrHandlerIsNamedButNotAWriteThatIsHeldBack() {
        assertOnly((stage, timer, peer) -> stage == Stage.APPEND && timer == 103 ? 80 : 0, "broker 103", "its disks");
        Fault queues = (stage, timer, peer) -> stage == Stage.QUEUE && timer == 103 ? 900 : 0;
        assertOnly(queues, "broker 103", "handler");
        assertThat(Slowness.of(cluster(101, queues), cluster(201, queues), true).problems())
                .isEmpty();
    }

    @Test
    void aLongRouteIsNamedByItsEnd() {
        assertOnly(
                (stage, timer, peer) -> stage == Stage.ROUND_TRIP && peer == 102 ? 340 : 0,
                "line-slow A round trip to the writer's broker 102 takes 400 ms, against 60");
        assertOnly(
                (stage, timer, peer) -> stage == Stage.ROUND_TRIP && timer == 203 ? 340 : 0,
                "from the standby's broker 203");
        assertOnly(
                (stage, timer, peer) -> stage == Stage.ROUND_TRIP && timer == 203 && peer == 101 ? 340 : 0,
                "between the writer's broker 101 and the standby's 203");
    }

    @Test
    void aLineIsLossyOnlyWithBothResendsAndLateRecords() {
        Fault late = (stage, timer, peer) -> stage == Stage.RECEIPT || stage == Stage.LINE_QUEUE ? 500 : 0;
        assertOnly(late, "line-slow", "queue on the line");
        tcp = new BrokerWaits.Tcp(0.1, "cubic");
        assertOnly(late, "line-lossy", "0.10%", "=bbr on the brokers, in place of cubic");
        assertThat(found((stage, timer, peer) -> 0)).isEmpty();
        tcp = new BrokerWaits.Tcp(0.1, "bbr");
        assertOnly(late, "line-slow");
        tcp = new BrokerWaits.Tcp(3, "bbr");
        assertOnly(late, "line-lossy", "Mend the line");
    }

    @ParameterizedTest
    @ValueSource(ints = {900, 0})
    void aLineThatDropsPacketsBecauseItIsFullIsCalledFull(int timedQueueMs) {
        tcp = new BrokerWaits.Tcp(0.1, "cubic");
        Random random = new Random(1);
        assertOnly(
                (stage, timer, peer) -> switch (stage) {
                    case RECEIPT -> 900;
                    case LINE_QUEUE -> timedQueueMs;
                    case ROUND_TRIP -> random.nextInt(20) == 0 ? 0 : 80;
                    default -> 0;
                },
                "line-slow",
                "is full");
    }

    @Test
    void whatIsBriefOrMeetsNoLoadIsNotNamed() {
        slices = Histogram.LASTING_SLICES - 1;
        assertThat(found(stutters(201))).isEmpty();
        slices = Histogram.SLICES;
        appends = 2;
        assertThat(found(stutters(201))).isEmpty();
    }

    @Test
    void aMachineThatIsBusyForAllNamesNobody() {
        tcp = new BrokerWaits.Tcp(0.3, "cubic");
        for (int seed = 0; seed < 30; seed++) {
            Random random = new Random(seed);
            double busyMs = 1 + random.nextInt(300);
            double[] luck = random.doubles(300, 0.6, 1.6).toArray();
            Fault busy = (stage, timer, peer) -> busyMs * luck[timer] * -Math.log(1 - random.nextDouble());
            assertThat(found(busy)).as("seed " + seed).isEmpty();
        }
    }

    @Test
    void withAThirdSlowAllAreMarkedAndAFewAreSpelledOut() {
        brokers = 48;
        Slowness found =
                judge((stage, timer, peer) -> stage == Stage.FOLLOWER && peer > 200 && peer % 3 == 0 ? 300 : 0);
        assertThat(found.byBroker().standbys())
                .hasSize(48)
                .allMatch(
                        row -> (row.slow() != null) == (row.broker() % 3 == 0) && row.partner() == row.broker() - 100);
        assertThat(found.problems())
                .hasSize(Slowness.MOST_NAMED)
                .allMatch(problem -> problem.remedy().contains("all 16"));
    }

    @Test
    void aBrokerThatReportsNothingHasARowAndIsStillJudgedAsAFollower() {
        Fault fault = (stage, timer, peer) -> stage == Stage.FOLLOWER && peer == 203 ? 300 : 0;
        List<BrokerWaits> standbys = new ArrayList<>(cluster(201, fault));
        standbys.set(2, BrokerWaits.unknown(203));
        Slowness found = Slowness.of(List.of(), standbys, false);
        assertThat(found.byBroker().standbys().get(2).stages()).isEmpty();
        assertThat(found.problems()).singleElement().asString().contains("broker 203");
    }
}
