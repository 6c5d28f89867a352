package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Seen;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.bells.ReportPulses.Pulse;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a keeper knows of one client: whether it is at work, which sockets it has here, and when it may next be lured. */
final class Seat {
    /** Fewer in the time that a quiet client is held, and it would be let go again and again. */
    private static final int BUSY_REQUESTS = 3;

    private static final int FEW_REQUESTS = 20;
    private static final long SELDOM_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final int QUICK_ATTEMPTS = 10;
    private static final long QUICK_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.MINUTES.toNanos(30);
    /** A client that has kept its sockets for this long was not to blame for losing them. */
    private static final long SETTLED_NANOS = TimeUnit.MINUTES.toNanos(5);

    /** By then a default client has given up on any request that it sent here. */
    private static final long CUT_OFF_NANOS = TimeUnit.SECONDS.toNanos(40);

    private static final long BACK_DOOR_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    final Who who;
    final long seatedNanos;
    /** The node ID of its bell, which is even; 0 until it is first lured. Its knocker has the next. */
    int id;

    int groupCoordinator = -1;
    long reportedNanos;
    /** Its name on its sockets here, which differs from the writer's if an address is translated on the way. */
    long localName;

    @Nullable
    HeldSocket bell;

    /** A consumer's. It is tried first, and the bell only if that fails. */
    @Nullable
    HeldSocket knocker;

    @Nullable
    HeldSocket backDoor;

    /** The connection of a consumer's door. */
    @Nullable
    String door;

    /** Whether it would say that it closes. Any other's {@code close()} would wait for the keeper's timer. */
    boolean announces;

    /** Whether it pushes its telemetry to this cluster. That socket serves as its door. */
    boolean pushesHere;

    /** Whether it has asked at its door since the call. */
    boolean arrived;

    private int coordinator = -1;
    private boolean busy;
    private boolean seldom;
    private long windowNanos;
    private int windowCorrelation;
    private int highestCorrelation;
    private int attempt;
    private int failures;
    private long dueNanos;
    private long lackedNanos;
    private @Nullable Long lostNanos;

    Seat(Seen first, long now) {
        who = first.who();
        localName = who.name();
        seatedNanos = now;
        reportedNanos = now;
        windowNanos = now;
        windowCorrelation = first.correlation();
        dueNanos = now;
        lackedNanos = now;
    }

    void reported(Seen seen, long quietNanos, long now) {
        seldom = now - reportedNanos >= SELDOM_NANOS;
        reportedNanos = now;
        coordinator = seen.coordinator();
        highestCorrelation = Math.max(highestCorrelation, seen.correlation());
        long span = now - windowNanos;
        if (span >= quietNanos) {
            busy = highestCorrelation - windowCorrelation >= BUSY_REQUESTS * span / quietNanos;
            windowNanos = now;
            windowCorrelation = highestCorrelation;
            highestCorrelation = 0;
        }
        if (!isSettled()) {
            lackedNanos = now;
        } else if (now - lackedNanos > SETTLED_NANOS) {
            failures = 0;
            dueNanos = now;
        }
    }

    /** Of its transactions, and of the group whose offsets it last sent. */
    List<Integer> coordinators() {
        return Stream.of(coordinator, groupCoordinator)
                .filter(node -> node >= 0)
                .distinct()
                .toList();
    }

    boolean isConsumer() {
        return who.kind() == Kind.CONSUMER;
    }

    boolean isComplete() {
        return bell != null && !lacksKnocker() && !lacksDoor() && !lacksBackDoor();
    }

    /**
     * An idle door would get a request for metadata when this cluster has gone silent, and that would hold up a rebalance for
     * 30 s. One that carries the pushes has one in flight by then, and times out with the held sockets.
     */
    private boolean isSettled() {
        return isComplete() && (!isConsumer() || pushesHere);
    }

    private boolean lacksKnocker() {
        return isConsumer() && knocker == null;
    }

    private boolean lacksDoor() {
        return isConsumer() && door == null && !pushesHere;
    }

    /** Only the answer to a write can name a negative ID as a leader. */
    private boolean lacksBackDoor() {
        return who.kind() == Kind.IDEMPOTENT && backDoor == null;
    }

    boolean isWanted() {
        return busy && announces && who.kind() != Kind.UNTESTED && !isSettled();
    }

    /** The next write of a producer that seldom writes is unlikely to reach the broker that reported its last. */
    boolean isWantedEverywhere() {
        return isWanted() && who.kind() == Kind.IDEMPOTENT && seldom && attempt > 0 && failures <= QUICK_ATTEMPTS;
    }

    /** For a pulse with its name. Among clients of one name, a young one's close must not keep driving an old one away. */
    boolean mayHaveSent(Pulse pulse) {
        long known = bell == null ? windowCorrelation : bell.last().correlation();
        return pulse.producerId() >= 0 && who.producerId() >= 0
                ? pulse.producerId() == who.producerId()
                : known <= 2L * pulse.correlation() + FEW_REQUESTS;
    }

    /** Starts an attempt, if one is due. They grow rare, since each costs the client a moment. */
    boolean attempts(long now) {
        if (now - dueNanos < 0 || (lostNanos != null && now - lostNanos < CUT_OFF_NANOS)) {
            return false;
        }
        attempt++;
        failures++;
        int doublings = Math.min(20, Math.max(0, failures - QUICK_ATTEMPTS));
        dueNanos = now + Math.min(LONGEST_PAUSE_NANOS, QUICK_PAUSE_NANOS << doublings);
        return true;
    }

    Wanted wanted(int backDoorId, boolean yours) {
        List<Integer> nodes = new ArrayList<>();
        if (bell == null) {
            nodes.add(id);
        }
        if (lacksKnocker()) {
            nodes.add(id + 1);
        }
        if (lacksDoor() || lacksBackDoor()) {
            nodes.add(isConsumer() ? Wanted.DOOR : backDoorId);
        }
        return new Wanted(who, nodes, attempt, yours);
    }

    /**
     * How many requests before a greeting without a node ID this client was last heard of; negative if that cannot be its
     * back door. A new client of the same name bootstraps with such a greeting too, but counts from 0.
     */
    int distanceToBackDoor(Greeting greeting) {
        if (id == 0 || !lacksBackDoor() || !isWanted()) {
            return -1;
        }
        int known = Math.max(windowCorrelation, bell == null ? 0 : bell.last().correlation() - BUSY_REQUESTS);
        return greeting.correlation() - Math.max(known, 2 * BUSY_REQUESTS) - 1;
    }

    List<HeldSocket> held() {
        return Stream.of(bell, knocker, backDoor).filter(Objects::nonNull).toList();
    }

    void drop(HeldSocket socket) {
        socket.last().hangUp();
        if (socket == bell) {
            bell = null;
        } else if (socket == knocker) {
            knocker = null;
        } else {
            backDoor = null;
        }
    }

    /**
     * For a socket that has stopped greeting. The client may be cut off from this cluster alone, and after a lure would ask
     * for its true leader on another such socket.
     */
    void lose(HeldSocket socket, long now) {
        drop(socket);
        lostNanos = now;
    }

    /** If its last greeting had about such a correlation ID. */
    void dropBackDoorBetween(int lowest, int highest) {
        if (backDoor != null
                && backDoor.last().correlation() >= lowest - FEW_REQUESTS
                && backDoor.last().correlation() <= highest + FEW_REQUESTS) {
            drop(backDoor);
        }
    }

    /** Returns whether a greeting was waiting there. */
    boolean repeat(HeldSocket socket) {
        Greeting waiting = socket.take();
        if (waiting != null) {
            waiting.repeat();
            if (bell != null && socket != bell) {
                bell.expectOther();
            }
        }
        return waiting != null;
    }

    /** For each turn of a call. */
    void call(long sinceNanos, long now) {
        if (backDoor != null) {
            repeat(backDoor);
        }
        if (knocker != null) {
            // A ring would empty its metadata, and so start a rebalance.
            drop(knocker);
        }
        if (bell == null || bell.wasRung()) {
            return;
        }
        if (isConsumer() && sinceNanos == 0) {
            bell.expectRequest(now);
        }
        if (arrived || bell.last().knowsThisCluster()) {
            drop(bell);
        } else if (backDoor == null || sinceNanos > BACK_DOOR_WAIT_NANOS) {
            bell.ringIfStuck(now);
        }
    }

    /** It is lured again only once it has shown anew that it is at work. */
    void letGo(long now) {
        held().forEach(this::drop);
        busy = false;
        windowNanos = now;
        windowCorrelation = Math.max(windowCorrelation, highestCorrelation);
    }
}
