package io.twinlog.lab.drill.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProfilesTest {
    @Test
    void builtInProfilesLoadAndKestrelHasItsSize() {
        assertThat(Profiles.NAMES)
                .allSatisfy(name -> assertThat(Profiles.load(name).steps()).isNotEmpty());
        assertThat(Profiles.load(" Kestrel"))
                .extracting(
                        Profile::brokers, Profile::partitions, Profile::producers, Profile::groups, Profile::rateMbS)
                .containsExactly(48, 12_000, 20_000, 3_000, 2_000);
        assertThat(Profiles.NAMES)
                .filteredOn(name -> name.startsWith("kestrel") || name.equals("dozen"))
                .hasSize(7)
                .allMatch(name -> Profiles.load(name).sync());
    }

    @Test
    void readsAFileAsPeopleSaveIt() {
        Profile profile = Profiles.parse(
                "\uFEFF# mine\r\n  Base = CHAOS \r\n\r\nRate-MB-s=7 # low\r\nSTEPS : Failover_Silent,rejoin\r\nKafka.num.io.threads = 8\r\n");

        assertThat(profile.brokers()).isEqualTo(5);
        assertThat(profile.rateMbS()).isEqualTo(7);
        assertThat(profile.steps()).containsExactly(Step.FAILOVER_SILENT, Step.REJOIN);
        assertThat(profile.kafkaSettings()).isEqualTo(Map.of("num.io.threads", "8"));
    }

    @Test
    void aSecondLinkHasItsOwnStepsNamesAndMode() {
        Profile profile = Profiles.parse("base = two-links\nrounds = 2\nsteps = switchover, second:failover, rejoin");

        assertThat(profile.second()).isEqualTo(new SecondLink(false, Set.of(1, 4)));
        assertThat(profile.ofSecondLink().orElseThrow())
                .extracting(Profile::prefix, Profile::sync, Profile::steps)
                .containsExactly("second-drill", false, profile.steps());
    }

    @Test
    void theSeedChoosesAmongStepsAndRoundsRepeatThem() {
        assertThat(LongStream.range(0, 300)
                        .mapToObj(seed -> Profiles.load("chaos", seed).steps())
                        .distinct())
                .hasSize(18);
        assertThat(Profiles.load("fifty-flips").steps())
                .filteredOn(step -> step != Step.REJOIN)
                .hasSize(50);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
      partitons = 60 | no key 'partitons'; did you mean 'partitions'?
      steps = second:switchover | add second_link = sync or async
      steps = swichover | did you mean 'switchover'?
      base = kaos | did you mean 'chaos'?
      brokers = many | 'many' for brokers
      brokers | has no value
      fault_kinds = old-disc | did you mean 'old-disk'?
      fault_kinds = jump-clock | needs libfaketime
      partitions = 125 | a multiple of topics
      steps = failover, switchover | needs a rejoin
      steps = rejoin | each rejoin a failover
      """)
    void namesAMistake(String line, String message) {
        assertThatThrownBy(() -> Profiles.parse(line))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining(message);
    }
}
