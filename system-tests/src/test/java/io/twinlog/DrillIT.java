package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs drills as a user does. A failed one leaves its evidence in the folder that its report names. */
class DrillIT {
    @ParameterizedTest
    @CsvSource({"smoke, failover_s", "chaos-short, failover_isolated_s"})
    void everyPromiseHolds(String profile, String failoverFigure) {
        run(profile, "async", failoverFigure);
    }

    static void run(String profile, String mode, String failoverFigure) {
        CommandRun run = CommandRun.of(
                Installation.find(), List.of("drill", "--profile", profile, "--mode", mode, "--seed", "1", "--json"));

        assertThat(run.exitCode()).as(run.stderr() + run.stdout()).isZero();
        assertThat(run.json().required("violations")).isEmpty();
        assertThat(run.json().required("time_table").asText())
                .contains("The switchover to west", "west begins `", "The link changed", "A probe");
        assertThat(run.json().required("figures").fieldNames())
                .toIterable()
                .contains(
                        "switchover_s",
                        "switchover_write_gap_s",
                        failoverFigure,
                        "rejoin_s",
                        "records_listed_lost",
                        "lag_ms",
                        "recovery_point_age_ms",
                        "metadata_requests_per_client");
    }
}
