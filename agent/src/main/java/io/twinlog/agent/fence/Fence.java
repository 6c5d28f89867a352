package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Openings;
import io.twinlog.agent.call.Access;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Duty;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.network.Request;

/** Decides whether this broker may change a linked partition for a client, and whether it may then say so. */
public final class Fence implements Component {
    /** Every write on this broker waits behind a confirmation, so that must not outlast its switchover. */
    private static final long CONFIRM_WAIT_MILLIS = 1000;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    private final Broker broker;
    private final Listeners listeners;
    private final LeavingTopics leaving;
    /** Shared from each check to the end of its write, so that taking it alone waits out every write let in so far. */
    private final ReadWriteLock writes = new ReentrantReadWriteLock();

    private final Map<UUID, Long> lastStandbyNanos = new ConcurrentHashMap<>();

    public Fence(Broker broker) {
        this.broker = broker;
        listeners = new Listeners(broker);
        leaving = new LeavingTopics(broker::view, System::nanoTime, this::awaitWrites);
        broker.provide(LeavingTopics.class, leaving);
        broker.provide(Scope.class, new Scope(broker, listeners));
        new Acknowledgements(broker, this, listeners).register();
        new TransactionFence(broker, this, listeners).register();
        new ForeignNames(broker, listeners).register();
        new ShareFence(broker, this).register();
        new ProducerDescriptions(broker).register();
        new TopicChanges(listeners, this::takesChanges, this::controllersLinks).register(broker.requests());
        broker.calls().serve(Steps.ConfirmFence.class, Access.NODE, (call, caller) -> confirm(call));
    }

    @Override
    public void start() {
        DeadLetters.install(broker, this::takesWrites);
    }

    @Override
    public void beforeMetadata(LinkView previous, LinkView view) {
        lastStandbyNanos
                .keySet()
                .retainAll(view.links().stream().map(link -> link.spec().id()).toList());
        for (Link link : view.links()) {
            Link before = previous.link(link.name());
            if (!link.phase().writerSide() && (before == null || before.phase().writerSide())) {
                lastStandbyNanos.put(link.spec().id(), System.nanoTime());
            }
        }
    }

    /**
     * Lets a write in, or throws an error that clients retry and Kafka does not log.
     *
     * @return what to unlock once the write has ended
     */
    Lock admit(TopicPartition partition, int leaderEpoch) {
        Lock lock = writes.readLock();
        lock.lock();
        boolean admitted = false;
        try {
            LinkView view = broker.view();
            Duty duty = view.duty(partition.topic());
            admitted = duty instanceof Duty.Writing writing
                    ? takesWrites(writing.link())
                            && EpochBands.bandOf(leaderEpoch) == writing.band()
                            && isOpen(writing.link(), partition)
                    : duty instanceof Duty.Unlinked && !view.isMigrating(partition.topic());
        } finally {
            if (!admitted) {
                lock.unlock();
            }
        }
        if (!admitted) {
            throw new NotLeaderOrFollowerException("This cluster does not take writes to " + partition + " now.");
        }
        return lock;
    }

    boolean takesWrites(Link link) {
        return link.phase().takesWrites() && broker.service(Leases.class).holds(link);
    }

    private boolean takesChanges(Link link) {
        return takesWrites(link) && broker.service(LeasePassing.class).hasPassed(link);
    }

    private CompletableFuture<List<Link>> controllersLinks() {
        return broker.network()
                .call(Address.CONTROLLER, new Store.ReadLinks(), READ_TIMEOUT)
                .thenApply(Store.Links::links);
    }

    /**
     * A write that was let in before a switchover's fence lies below the final point. Refusing its acknowledgement
     * would only make a producer without idempotence write it twice.
     */
    boolean mayAcknowledge(Link link, Request request) {
        Long standby = lastStandbyNanos.get(link.spec().id());
        return (link.phase().takesWrites() || link.phase() == Phase.FENCED)
                && (standby == null || request.requestDequeueTimeNanos() - standby > 0)
                && broker.service(Leases.class).holds(link);
    }

    private boolean isOpen(Link link, TopicPartition name) {
        Partition partition = broker.server().replicaManager().getPartitionOrException(name);
        return !leaving.isClosed(partition) && broker.service(Openings.class).isOpen(link, partition);
    }

    private Done confirm(Steps.ConfirmFence call) throws InterruptedException {
        if (broker.awaitLink(call.link()).phase().takesWrites()) {
            throw new Refusal("Link " + call.link().name() + " still takes writes; fence it first.");
        }
        awaitWrites();
        return Done.DONE;
    }

    private void awaitWrites() {
        try {
            if (writes.writeLock().tryLock(CONFIRM_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
                writes.writeLock().unlock();
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        throw new NoAnswer("a write has yet to reach its disk");
    }

    /** Whether waiting is of no use to a client that cannot move: only an operator makes this cluster the writer. */
    public static boolean isFinal(Link link) {
        return link.phase().mirrors() || link.phase() == Phase.DEPOSED;
    }

    static String standbyMessage(Link link) {
        return "This cluster is not the writer of link " + link.name()
                + "; write to the other cluster, or connect through a listener that follows the link.";
    }
}
