package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Network;
import io.twinlog.core.receipts.Neighbours.BrokerEpoch;
import io.twinlog.core.receipts.Neighbours.ReportSilence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class NeighboursTest {
    private enum Fault {
        HANGS,
        FAILS,
        REFUSES
    }

    private final Set<Integer> live = new TreeSet<>(Set.of(1, 2, 3, 4));
    private final Map<Integer, Neighbours> watchers = new HashMap<>();
    private final SilenceReports reports = new SilenceReports();
    private final List<Runnable> lateAnswers = new ArrayList<>();
    private final List<Integer> fenced = new ArrayList<>();
    private BiPredicate<Integer, Integer> broken = (from, to) -> false;
    private Fault fault = Fault.HANGS;
    private boolean level = true;
    private boolean heartbeats;
    private long nanos = Duration.ofHours(1).toNanos();
    private int calls;

    @Test
    void aBrokerWhosePortHasClosedIsFencedAtTheThirdLook() {
        look(2);
        strike(Fault.FAILS, (from, to) -> to == 1);
        assertThat(look(2)).isEmpty();
        assertThat(look(1)).containsExactly(1);
    }

    @Test
    void aFrozenBrokerIsFencedAfterASecondThoughTheLinkHasDegraded() {
        look(2);
        strike(Fault.HANGS, (from, to) -> to == 4);
        look(5);
        level = false;
        assertThat(look(5)).isEmpty();
        assertThat(look(1)).containsExactly(4);
    }

    @Test
    void shorterPausesAndSingleFailuresDoNotAddUp() {
        for (int round = 0; round < 10; round++) {
            look(1);
            strike(round % 2 == 0 ? Fault.HANGS : Fault.FAILS, (from, to) -> to == 2);
            look(round % 2 == 0 ? 10 : 1);
            strike(Fault.HANGS, (from, to) -> false);
        }
        assertThat(fenced).isEmpty();
    }

    @Test
    void aWatcherThatReachesNobodyFencesNobody() {
        look(2);
        strike(Fault.FAILS, (from, to) -> from == 2);
        assertThat(look(100)).isEmpty();
    }

    @Test
    void reportsOfDifferentMomentsDoNotAgree() {
        look(2);
        strike(Fault.HANGS, (from, to) -> from == 1);
        look(20);
        strike(Fault.HANGS, (from, to) -> from == 2);
        assertThat(look(20)).isEmpty();
    }

    @Test
    void aBrokerThatSendsHeartbeatsIsLeftAlone() {
        heartbeats = true;
        look(2);
        strike(Fault.HANGS, (from, to) -> to == 2);
        assertThat(look(100)).isEmpty();
    }

    @Test
    void aBrokerThatRefusesALoginIsAlive() {
        look(2);
        strike(Fault.REFUSES, (from, to) -> to == 2);
        assertThat(look(100)).isEmpty();
    }

    @Test
    void aBrokerThatHasYetToListenIsLeftAlone() {
        strike(Fault.FAILS, (from, to) -> to == 2);
        assertThat(look(100)).isEmpty();
    }

    @Test
    void aStandbyThatIsNotLevelOnlyGreets() {
        level = false;
        look(10);
        assertThat(calls).isEqualTo(live.size() * Neighbours.WATCHERS);
    }

    @Test
    void aBrokerThatDiedJustBeforeLevellingIsFencedAsThatBegins() {
        level = false;
        look(2);
        strike(Fault.FAILS, (from, to) -> to == 1);
        assertThat(look(20)).isEmpty();
        level = true;
        assertThat(look(3)).containsExactly(1);
    }

    /** Ends the last fault. */
    private void strike(Fault next, BiPredicate<Integer, Integer> fromAndTo) {
        lateAnswers.forEach(Runnable::run);
        fault = next;
        broken = fromAndTo;
    }

    private List<Integer> look(int times) {
        for (int i = 0; i < times; i++) {
            nanos += Neighbours.LOOK.toNanos();
            for (int id : List.copyOf(live)) {
                watchers.computeIfAbsent(id, self -> new Neighbours(self, networkOf(self), Runnable::run))
                        .look(Set.copyOf(live), level);
            }
        }
        return fenced;
    }

    private Network networkOf(int from) {
        return new Network() {
            @Override
            @SuppressWarnings("unchecked")
            public <R> CompletableFuture<R> call(Address to, Call<R> call, Duration timeout) {
                calls++;
                return (CompletableFuture<R>)
                        (to instanceof Address.Broker broker ? ask(from, broker.id()) : hear((ReportSilence) call));
            }
        };
    }

    private CompletableFuture<?> ask(int from, int to) {
        CompletableFuture<BrokerEpoch> answer = new CompletableFuture<>();
        Runnable answering = () -> answer.complete(new BrokerEpoch(to, 7));
        if (!broken.test(from, to)) {
            answering.run();
        } else if (fault == Fault.HANGS) {
            lateAnswers.add(answering);
        } else {
            answer.completeExceptionally(
                    fault == Fault.FAILS ? new NoAnswer("closed") : new Refusal("Wrong password."));
        }
        return answer;
    }

    private CompletableFuture<?> hear(ReportSilence report) {
        if (reports.confirm(report, heartbeats ? nanos : 0, nanos)
                && live.remove(report.silent().broker())) {
            fenced.add(report.silent().broker());
        }
        return CompletableFuture.completedFuture(Done.DONE);
    }
}
