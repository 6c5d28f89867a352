package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.controller.MigrationStore;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.call.Address;
import io.twinlog.core.migration.Migration;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The migration as the controller has it. Both methods block until this broker has applied what they return or store. */
record StoredMigration(Broker broker, Intake intake) {
    @Nullable
    Migration read() {
        MigrationStore.Stored stored =
                broker.network().await(Address.CONTROLLER, new MigrationStore.ReadMigration(), Duration.ofSeconds(10));
        intake.reach(stored.offset());
        return stored.migration();
    }

    void replace(Migration.@Nullable Version expected, @Nullable Migration next) {
        Migration before = broker.view().migration();
        intake.change(new MigrationStore.CommitMigration(expected, next));
        if (next != null && (before == null || before.step() != next.step())) {
            LoggerFactory.getLogger(StoredMigration.class)
                    .info(
                            "The migration is {}{}",
                            next.step(),
                            next.failure() == null ? "" : " after a failed cut-over: " + next.failure());
        }
    }
}
