package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The model of settling, in both transaction versions, and weakened rules that it must catch. */
class SuccessionTest {
    private static final int SEEDS = Integer.getInteger("seeds", 30_000);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyAnswerIsTrueAndNoFencedInstanceReturns(boolean perTransaction) {
        int confirmed = 0;
        int denied = 0;
        int fenced = 0;
        int lostRenewals = 0;
        int shutOut = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            SimApplication run = new SimApplication(seed, perTransaction, rules -> rules);
            try {
                run.run();
            } catch (IllegalStateException broken) {
                throw new AssertionError("Seed " + seed + ":\n" + String.join("\n", run.trace), broken);
            }
            confirmed += run.confirmed;
            denied += run.denied;
            fenced += run.fencedZombies;
            lostRenewals += run.lostRenewals;
            shutOut += run.shutOut;
        }
        assertThat(List.of(confirmed, denied, fenced)).allMatch(count -> count > 100);
        assertThat(lostRenewals - shutOut).isGreaterThan(20);
        assertThat(shutOut).as("a known issue, which has gone if this is 0").isPositive();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theLinkThatFlipsMustNotJudgeAlone(boolean perTransaction) {
        assertThat(broken(
                        perTransaction,
                        rules -> new Succession(rules.own(), List.of(), rules.exact(), false, false, rules.lineages())))
                .contains(
                        "a fenced instance can go on",
                        "a commit is abortable although it is visible",
                        "a commit is confirmed although a cut took its records");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aTakeBackMustNotBelieveItsOldShadow(boolean perTransaction) {
        UnaryOperator<Succession> sighted = rules -> {
            Judge own = rules.own();
            Judge believing = new Judge(own.link(), own.stage(), false, own.keeps(), own.abortedProducers());
            return new Succession(
                    believing, rules.others(), rules.exact(), rules.shared(), rules.partial(), rules.lineages());
        };

        assertThat(broken(perTransaction, sighted))
                .contains("a fenced instance can go on", "a commit is abortable although it is visible");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEntryAloneDoesNotTellAnEarlierProducerIdFromALostOne(boolean perTransaction) {
        assertThat(broken(seed -> {
                    SimApplication run = new SimApplication(seed, perTransaction, rules -> rules);
                    run.heedsLineages = false;
                    return run;
                }))
                .containsExactly("a fenced instance can go on");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anAlterMustNotSetAsideAnotherLinksIds(boolean perTransaction) {
        assertThat(brokenByAlters(perTransaction, false)).isEmpty();
        assertThat(brokenByAlters(perTransaction, true)).isNotEmpty();
    }

    @Test
    void aPointMustWaitForTheWritersSettlement() {
        assertThat(broken(seed -> withFailingShadows(seed, false)))
                .contains("a commit is confirmed although a cut took its records");
    }

    @Test
    void aFirstPointMustWaitForEveryLinksSettlement() {
        assertThat(broken(seed -> withFailingShadows(seed, true))).isEmpty();
        withFailingShadows(43_641, true).run();

        SimApplication hasty = withFailingShadows(43_641, true);
        hasty.firstPointsWaitForAll = false;
        assertThatThrownBy(hasty::run).hasMessage("a fenced instance can go on");
    }

    @ParameterizedTest
    @CsvSource({"25934, a fenced instance can go on", "19053, the live instance is fenced"})
    void theLineageShowsAnEntryToBeLaterThatForgotItsPreviousId(int seed, String otherwise) {
        forgetful(seed, rules -> rules).run();

        UnaryOperator<Succession> blind = rules -> new Succession(
                rules.own(), rules.others(), rules.exact(), rules.shared(), rules.partial(), new Lineages());
        assertThatThrownBy(forgetful(seed, blind)::run).hasMessage(otherwise);
    }

    @Test
    void forgettingThePreviousIdBreaksNoRule() {
        assertThat(broken(seed -> forgetful(seed, rules -> rules))).isEmpty();
    }

    /** One of the first 300,000 seeds, and three with alters. */
    @Test
    void knownIssueALiveInstanceIsFencedAfterLinksFailedOverApart() {
        assertThatThrownBy(forgetful(191_900, rules -> rules)::run).hasMessage("the live instance is fenced");
    }

    private static SimApplication forgetful(int seed, UnaryOperator<Succession> weaken) {
        SimApplication run = new SimApplication(seed, true, weaken);
        run.forgetsPreviousId = true;
        return run;
    }

    private static SimApplication withFailingShadows(int seed, boolean pointsWait) {
        SimApplication run = new SimApplication(seed, true, rules -> rules);
        run.shadowsFail = true;
        run.pointsWait = pointsWait;
        run.firstPointsWaitForAll = pointsWait;
        return run;
    }

    private static Set<String> brokenByAlters(boolean perTransaction, boolean marksAll) {
        return broken(seed -> {
            SimApplication run = new SimApplication(seed, perTransaction, rules -> rules);
            run.alters = true;
            run.marksAtEachAlter = marksAll;
            return run;
        });
    }

    private static Set<String> broken(boolean perTransaction, UnaryOperator<Succession> weaken) {
        return broken(seed -> new SimApplication(seed, perTransaction, weaken));
    }

    private static Set<String> broken(IntFunction<SimApplication> runs) {
        Set<String> broken = new HashSet<>();
        for (int seed = 0; seed < SEEDS; seed++) {
            try {
                runs.apply(seed).run();
            } catch (IllegalStateException e) {
                broken.add(e.getMessage());
            }
        }
        return broken;
    }
}
