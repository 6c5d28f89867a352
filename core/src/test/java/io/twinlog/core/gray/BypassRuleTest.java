package io.twinlog.core.gray;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.gray.Bypasses.Cause;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.waits.Histogram;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BypassRuleTest {
    private GrayStandby standby = new GrayStandby(12, 1);

    private void slowFollower() {
        standby.followerLag = broker -> broker == 2 ? 5 : 0;
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12, 48})
    void aSlowFollowerLeavesWithinFiveSecondsAndReturnsOnlyAfterItsCalm(int size) {
        standby = new GrayStandby(size, 1);
        assertThat(standby.run(5)).isEmpty();
        slowFollower();
        assertThat(standby.run(5)).containsExactly(2);
        assertThat(standby.run(100)).containsExactly(2);
        standby.followerLag = broker -> 0;
        assertThat(standby.run(10)).containsExactly(2);
        assertThat(standby.run(7)).isEmpty();
        assertThat(standby.changes).isEqualTo(2);
    }

    @Test
    void oneThatIsFrozenMostOfTheTimeLeavesToo() {
        standby.followerLag = broker -> broker == 2 ? (int) (standby.look % 9) : 0;
        assertThat(standby.run(12)).containsExactly(2);
    }

    @Test
    void aSmallLagOrOneThatAllShareIsNoFault() {
        standby.followerLag = broker -> broker == 2 ? 22 : 20;
        assertThat(standby.run(60)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 20})
    void aPauseIsNoSlowness(int seconds) {
        standby.run(5);
        standby.followerLag = broker -> broker == 2 ? Integer.MAX_VALUE : 0;
        standby.run(seconds);
        standby.followerLag = broker -> 0;
        standby.run(10);
        assertThat(standby.changes).isZero();
    }

    @Test
    void oneLeaderAmongManyIsNotBelieved() {
        for (int leader = 0; leader < 3; leader++) {
            standby.rule.hear(
                    new ReportPaces(standby.link.at(), leader, Map.of(5, leader == 0), null, false, false, false), 0);
        }
        assertThat(standby.rule.decide(standby.link, Bypasses.NONE, Set.of(0, 1, 2, 5), id -> true, 0, 0))
                .isEqualTo(Bypasses.NONE);
    }

    @Test
    void aSlowLeaderYieldsForAMinuteAndThenForTwo() {
        standby.leaderLag = broker -> broker == 2 ? 10 : 0;
        assertThat(standby.run(4)).containsExactly(2);
        assertThat(standby.stored.brokers().get(0).cause()).isEqualTo(Cause.LEADER);
        standby.run(70);
        assertThat(standby.changes).isEqualTo(3);
        assertThat(standby.stored.brokers().get(0).calmMs()).isEqualTo(120_000);
    }

    @Test
    void neitherAFullLineNorAHotPartitionMakesALeaderSlow() {
        standby.leaderLag = broker -> broker < 6 ? 20 : 0;
        assertThat(standby.run(30)).isEmpty();
        standby = new GrayStandby(12, 1);
        standby.leaderLag = broker -> broker == 2 ? 20 : 0;
        for (int lateOnes : List.of(2000, 1000, 900)) {
            standby.bytes = broker -> broker == 2 ? lateOnes : 1000;
            assertThat(standby.run(30)).isEmpty();
        }
    }

    @Test
    void aBrokerThatNoIsrCanSpareTakesNobodysPlace() {
        slowFollower();
        standby.canLeave = broker -> false;
        assertThat(standby.run(30)).isEmpty();
    }

    @Test
    void onlyAFollowingStandbyBeginsABypass() {
        slowFollower();
        for (Phase phase : List.of(Phase.REJOINING, Phase.PROMOTING, Phase.WRITING, Phase.FENCED, Phase.DEPOSED)) {
            standby.link = GrayStandby.link(phase, LinkMode.SYNC);
            assertThat(standby.run(10)).isEmpty();
        }
    }

    @Test
    void aRejoinGoesRoundABrokerThatFallsBehindButNotOneThatHasDriftedALittle() {
        standby.link = ordered(FlipReport.Kind.REJOIN);
        standby.degraded = true;
        standby.followerLag = broker -> broker == 2 ? (int) standby.look / 2 : broker % 2 * 10;
        assertThat(standby.run(10)).containsExactly(2);
        assertThat(standby.run(60)).containsExactly(2);
    }

    @Test
    void theRejoinOfASwitchoverMovesNoLeader() {
        standby.link = ordered(FlipReport.Kind.SWITCHOVER);
        slowFollower();
        assertThat(standby.run(10)).isEmpty();
    }

    private Link ordered(FlipReport.Kind kind) {
        LinkState state = standby.link.state();
        Order order = new Order(new UUID(2, 2), kind, "User:a", false, 0, Map.of());
        return new Link(
                standby.link.spec(),
                new LinkState(1, Phase.REJOINING, 2, 0, state.arming(), state.agreement(), order, null));
    }

    @Test
    void ofThreeBrokersBothOthersMustTakeInMore() {
        standby = new GrayStandby(3, 1);
        standby.leaderLag = broker -> broker == 2 ? 20 : 0;
        standby.bytes = broker -> broker == 0 ? 2000 : 1000;
        assertThat(standby.run(30)).isEmpty();
        standby.bytes = broker -> broker == 2 ? 1000 : 2000;
        assertThat(standby.run(2)).containsExactly(2);
    }

    @Test
    void theRateFromBeforeALineFilledIsForgottenByTheTimeThatALeaderIsFoundSlow() {
        Intake intake = new Intake();
        long rate = 0;
        for (int second = 0; second <= 13; second++) {
            long bytes = 1_000_000L * Math.min(second, 10) + 1000L * Math.max(0, second - 10);
            rate = intake.bytesPerSecond(bytes, TimeUnit.SECONDS.toNanos(second));
        }
        assertThat(rate).isEqualTo(1000);
    }

    @Test
    void aWriterIsStrainedFromASecondOfSlowReplicationUntilItsBacklogHasCrossed() {
        OwnStrain strain = new OwnStrain(0);
        Histogram replication = new Histogram();
        List<Integer> strained = new ArrayList<>();
        for (int second = 0; second < 40; second++) {
            replication.record(TimeUnit.MILLISECONDS.toNanos(second == 20 ? 780 : 50));
            strain.look(List.of(replication), TimeUnit.SECONDS.toNanos(second));
            if (strain.isStrained(TimeUnit.SECONDS.toNanos(second))) {
                strained.add(second);
            }
        }
        assertThat(strained).startsWith(20).endsWith(29);
    }

    @Test
    void afterAFailoverItReturnsOnlyOnceItHasSynced() {
        slowFollower();
        standby.run(10);
        standby.link = GrayStandby.link(Phase.WRITING, LinkMode.SYNC);
        standby.followerLag = broker -> 0;
        standby.unsynced = broker -> broker == 2;
        assertThat(standby.run(60)).containsExactly(2);
        standby.unsynced = broker -> false;
        assertThat(standby.run(11)).isEmpty();
    }

    @Test
    void theSettingOrAnAsynchronousLinkEndsItAtOnce() {
        slowFollower();
        standby.run(10);
        standby.off = true;
        assertThat(standby.run(1)).isEmpty();
        assertThat(standby.run(10)).isEmpty();
        standby.off = false;
        assertThat(standby.run(1)).containsExactly(2);
        standby.link = GrayStandby.link(Phase.FOLLOWING, LinkMode.ASYNC);
        assertThat(standby.run(1)).isEmpty();
    }

    @Test
    void aNewControllerKeepsIt() {
        slowFollower();
        standby.run(10);
        standby.rule = new BypassRule();
        standby.run(60);
        assertThat(standby.changes).isEqualTo(1);
    }

    /** The worst case: each of the slow third looks well whenever it is bypassed, and has good spells besides. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itDoesNotThrashWhereAThirdAreSlow(long seed) {
        int size = 24;
        standby = new GrayStandby(size, seed);
        Random random = new Random(seed);
        Map<Integer, Integer> lags = new HashMap<>();
        standby.followerLag = broker -> standby.stored.has(broker) ? 0 : lags.getOrDefault(broker, 0);
        standby.leaderLag = standby.followerLag;
        int early = 0;
        for (int second = 0; second < 1800; second += 5) {
            for (int broker = 0; broker < size; broker += 3) {
                lags.put(broker, random.nextInt(4) == 0 ? 0 : 4 + random.nextInt(20));
            }
            assertThat(standby.run(5)).allMatch(broker -> broker % 3 == 0);
            early = second < 900 ? standby.changes : early;
        }
        int places = size / BypassRule.SHARE;
        assertThat(standby.mostAtOnce).isEqualTo(places);
        // Each place changes hands once in five minutes, which is two changes.
        assertThat(standby.changes - early).isLessThanOrEqualTo(places * 2 * 4);
        assertThat(early).isLessThanOrEqualTo(places * 2 * 15);
    }
}
