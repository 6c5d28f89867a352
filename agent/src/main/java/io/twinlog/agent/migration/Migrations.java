package io.twinlog.agent.migration;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.Ticker;
import io.twinlog.agent.sync.Intake;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.migration.Migration;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.image.MetadataDelta;
import org.jspecify.annotations.Nullable;

/**
 * Moves topics in from a cluster without the agent. Each broker fills the copies that it leads ({@link Inflows}), and the
 * driver does the rest ({@link MigrationDriver}). A cluster that has no migration does no work here.
 */
public final class Migrations implements Component {
    private static final Duration BUSY = Duration.ofMillis(50);
    private static final Duration IDLE = Duration.ofHours(1);

    private final Broker broker;
    private final Intake intake;
    private final Supplier<Map<String, String>> login;
    private final LongSupplier nanos;
    private final LongSupplier wallMillis;
    private final StoredMigration state;
    private final LocalOffsets offsets;
    private final Ticker copying;
    private final Ticker driving;
    private volatile LinkView applied;
    private @Nullable Parts parts;

    /** The migration for which this run of the broker has copied, until it has seen that end. */
    private @Nullable UUID copied;

    /** What this broker has for one migration. */
    private record Parts(UUID id, SourceCluster source, Inflows inflows, MigrationDriver driver) {}

    public Migrations(
            Broker broker,
            Intake intake,
            Supplier<Map<String, String>> login,
            LongSupplier nanos,
            LongSupplier wallMillis) {
        this.broker = broker;
        this.intake = intake;
        this.login = login;
        this.nanos = nanos;
        this.wallMillis = wallMillis;
        applied = broker.view();
        state = new StoredMigration(broker, intake);
        offsets = new LocalOffsets(broker, intake);
        copying = new Ticker(broker.threads().loop("migration-copies"), BUSY, IDLE, this::copy);
        driving = new Ticker(broker.threads().loop("migration"), BUSY, IDLE, this::drive);
        broker.calls().serve(CopyReport.DescribeInflows.class, Access.NODE, (call, caller) -> {
            Parts now = current();
            return now != null && now.id().equals(call.migration())
                    ? now.inflows().report()
                    : new CopyReport(List.of(), Set.of(), List.of());
        });
        SyncedCopies.serve(broker);
        CopiedProducers.serve(broker);
        DroppedRecords.serve(broker);
        new MigrationOrders(state, offsets, source -> connect(source, null), this::driverOf).register(broker.calls());
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (view.migration() != null || previous.migration() != null) {
            applied = view;
            copying.wake();
            driving.wake();
        }
    }

    private SourceCluster connect(List<String> source, @Nullable String clusterId) {
        return new SourceCluster(source, clusterId, login, broker.threads().workers());
    }

    private synchronized @Nullable Parts current() {
        Migration migration = broker.view().migration();
        if (parts != null
                && (migration == null || !parts.id().equals(migration.spec().id()))) {
            close(parts);
            parts = null;
        }
        if (parts == null && migration != null) {
            Migration.Spec spec = migration.spec();
            SourceCluster source = connect(spec.choice().source(), spec.sourceClusterId());
            CopiedAcls acls = new CopiedAcls(broker, intake, source, offsets);
            var destination = new OwnDestination(
                    broker,
                    intake,
                    state,
                    source,
                    new CopiedMetadata(broker, intake, source, acls),
                    acls,
                    new CopiedOffsets(broker, intake, offsets));
            parts = new Parts(
                    spec.id(),
                    source,
                    new Inflows(broker, source, nanos, wallMillis),
                    new MigrationDriver(spec.id(), destination, nanos, wallMillis));
        }
        return parts;
    }

    private MigrationDriver driverOf(Migration migration) {
        Parts now = current();
        if (now == null || !now.id().equals(migration.spec().id())) {
            throw new NoAnswer("the migration has moved on");
        }
        return now.driver();
    }

    private boolean copy() {
        LinkView view = applied;
        Migration migration = view.migration();
        Parts now = current();
        if (migration == null
                || now == null
                || !now.id().equals(migration.spec().id())) {
            return false;
        }
        if (!migration.step().hasEnded()) {
            copied = now.id();
            now.inflows().tend(migration, view);
            return true;
        }
        if (now.id().equals(copied)) {
            now.inflows().stop();
            Inflows.beginLocalEpochs(broker, migration);
            copied = null;
        }
        return false;
    }

    private boolean drive() {
        Parts now = current();
        return now != null && now.driver().tend();
    }

    @Override
    public synchronized void stop() {
        copying.stop();
        driving.stop();
        if (parts != null) {
            parts.inflows().stop();
            parts.source().close();
        }
    }

    private static void close(Parts old) {
        old.inflows().stop();
        old.driver().close();
        old.source().close();
    }
}
