package io.twinlog.agent.point;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TransactionOwners;
import org.apache.kafka.image.MetadataDelta;

/** Keeps transactions whole across a cut: takes recovery points on the writer, and honours them on the standby. */
public final class RecoveryPoints implements Component {
    /** Since this protocol the standby finds points by itself, and group coordinators tell whose offsets a transaction holds. */
    static final int PROTOCOL = 2;

    private final Markers markers;
    private final WriterPoints writer;
    private final ReplicaCoverage coverage;
    private final StandbyPoints standby;

    public RecoveryPoints(Broker broker) {
        Coordinator coordinator = new Coordinator(broker);
        markers = new Markers(broker, coordinator);
        writer = new WriterPoints(broker);
        coverage = new ReplicaCoverage(broker);
        standby = new StandbyPoints(broker, coverage);
        new CoordinatorCalls(broker, coordinator, markers).serve();
        new LeaderCalls(broker, coverage).serve();
        new MarkerFence(broker).install();
        new OffsetAdmission(broker).install();
        Admission admission = new Admission(broker, coordinator);
        new CommitAdmission(broker, admission).install();
        broker.provide(Coverage.class, coverage);
        broker.provide(TransactionOwners.class, admission);
        PointHooks.install(markers, admission, new ReaderHold(coverage));
    }

    @Override
    public void start() {
        markers.start();
        coverage.start();
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        writer.onMetadata(view);
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (delta.configsDelta() != null) {
            coverage.wakeReaders();
        }
        if (delta.topicsDelta() != null) {
            coverage.replicasChanged();
        }
        standby.onMetadata();
    }
}
