package io.twinlog.agent.bells;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.bells.ReportClients.Kind;
import io.twinlog.agent.bells.ReportClients.Seen;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.bells.ReportPulses.Pulse;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A keeper among clients that greet as Java does, in simulated time. */
class SeatsTest {
    private static final Duration QUIET = Duration.ofSeconds(5);
    private static final long TURN_NANOS = Duration.ofSeconds(1).toNanos() / Seats.TURNS;
    private static final int BACK_DOOR = -2;
    private static final int COORDINATOR = 7;

    private final Random random = new Random(1);
    private final List<Integer> lent = new ArrayList<>();
    private final Seats seats = new Seats(random, (greeting, coordinators) -> lent.addAll(coordinators), 0);
    private final Map<Who, Client> clients = new HashMap<>();
    private final List<Runnable> onTheWire = new ArrayList<>();
    private long now;
    private int room = 100;
    private int connections;
    private boolean writerReports = true;

    private final class Client {
        final Who who;
        final Map<Integer, String> sockets = new HashMap<>();
        final Queue<String> events = new ArrayDeque<>();
        int correlation = 5;
        int requestsASecond = 2;
        int lures;
        boolean heedsLures = true;
        boolean knowsCluster = true;
        boolean gone;
        boolean moved;
        boolean pushesHere;
        boolean announces = true;
        /** Whether it pushes telemetry once a second, while it has nothing else to send. */
        boolean lives;

        Client(long name, long producerId, Kind kind) {
            who = new Who(name, producerId, kind);
            clients.put(who, this);
        }

        void lured(Wanted wanted) {
            lures++;
            if (wanted.nodes().isEmpty()) {
                pushesHere = heedsLures;
                return;
            }
            int node = wanted.nodes().get(0);
            if (heedsLures && node == Wanted.DOOR) {
                seats.takesAsDoor(who.name(), "door");
            } else if (heedsLures && sockets.putIfAbsent(node, "c" + connections++) == null) {
                greet(node);
            }
        }

        void pulse(long producerId, boolean closes) {
            seats.pulses(List.of(new Pulse(who.name(), producerId, correlation, closes)), pushesHere, now);
        }

        void greet(int id) {
            Greeting greeting =
                    new Sent(this, sockets.get(id), correlation++, id, knowsCluster ? Math.max(id, -1) : -1);
            if (!gone && !seats.greet(greeting, now)) {
                events.add("served " + id);
            }
        }
    }

    private record Sent(Client client, String connection, int correlation, int id, int node) implements Greeting {
        @Override
        public long name() {
            return client.who.name();
        }

        @Override
        public boolean knowsThisCluster() {
            return client.moved;
        }

        @Override
        public void repeat() {
            client.events.add("repeat " + id);
        }

        @Override
        public void ring() {
            client.events.add("rung");
        }

        @Override
        public void hangUp() {
            client.sockets.remove(id, connection);
        }
    }

    private Client producer(long name) {
        return new Client(name, name, Kind.IDEMPOTENT);
    }

    private void pass(int seconds) {
        for (int second = 0; second < seconds; second++) {
            clients.values().forEach(client -> client.correlation += client.requestsASecond + (client.lives ? 1 : 0));
            if (writerReports) {
                report();
            }
            for (int turn = 0; turn < Seats.TURNS; turn++) {
                now += TURN_NANOS;
                seats.turn(turn, now);
                deliver();
            }
        }
    }

    private void report() {
        clients.values().stream()
                .filter(client -> client.announces && (client.lives || client.requestsASecond > 0))
                .forEach(client -> client.pulse(-1, false));
        List<Seen> seen = clients.values().stream()
                .filter(client -> client.requestsASecond > 0)
                .map(client -> new Seen(client.who, client.correlation - 1, COORDINATOR))
                .toList();
        seats.report(seen, QUIET, room, BACK_DOOR, now).stream()
                .filter(wanted -> wanted.yours() && clients.get(wanted.who()).requestsASecond > 0)
                .forEach(wanted -> clients.get(wanted.who()).lured(wanted));
    }

    private void deliver() {
        for (Client client : clients.values()) {
            client.events.removeIf(event -> event.startsWith("repeat ")
                    && onTheWire.add(() -> {
                        int id = Integer.parseInt(event.substring("repeat ".length()));
                        if (client.sockets.containsKey(id)) {
                            client.greet(id);
                        }
                    }));
        }
        Collections.shuffle(onTheWire, random);
        onTheWire.forEach(Runnable::run);
        onTheWire.clear();
    }

    @Test
    void aWorkingProducerIsLuredTwiceAndThenLeftAloneForAnHour() {
        Client client = producer(1);
        pass(4);
        assertThat(client.lures).as("one that may be short-lived").isZero();

        pass(3600);

        assertThat(client.sockets).hasSize(2).containsKey(BACK_DOOR);
        assertThat(client.lures).isEqualTo(2);
        assertThat(client.events).isEmpty();
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(1, 0));
    }

    @Test
    void aProducerThatSaysItClosesIsLetGoAtOnceAndALateLureDoesNotCatchIt() {
        Client closing = producer(1);
        Client twin = new Client(1, 2, Kind.IDEMPOTENT);
        twin.requestsASecond = 50;
        pass(20);
        int bell = Collections.max(closing.sockets.keySet());

        closing.pulse(1, true);
        closing.lured(new Wanted(closing.who, List.of(bell), 9, true));

        assertThat(closing.sockets).isEmpty();
        assertThat(twin.sockets).hasSize(2);
    }

    @Test
    void aClosingProducerIsLetGoWhoeverOfItsLikeWasGivenItsBackDoor() {
        LongStream.range(0, 20).forEach(id -> new Client(1, id, Kind.IDEMPOTENT).requestsASecond = 10);
        pass(20);

        for (Client closing : clients.values()) {
            closing.pulse(closing.who.producerId(), true);
            assertThat(closing.sockets).isEmpty();
        }
    }

    @Test
    void theCloseOfAShortLivedClientSparesAnOldOneOfItsName() {
        Client old = producer(1);
        pass(60);

        new Client(1, 2, Kind.IDEMPOTENT).pulse(-1, true);
        assertThat(old.sockets).hasSize(2);

        old.pulse(-1, true);
        assertThat(old.sockets).isEmpty();
    }

    @Test
    void aClientThatWouldNotSayItClosesIsOnlyCounted() {
        Client client = producer(1);
        client.announces = false;

        pass(60);

        assertThat(client.lures).isZero();
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(0, 1));
    }

    @Test
    void aProducerThatPausesKeepsItsSocketsForAnHour() {
        Client client = producer(1);
        client.lives = true;
        pass(20);
        client.requestsASecond = 0;

        pass(3590);
        assertThat(client.sockets).hasSize(2);

        pass(20);
        assertThat(client.sockets).isEmpty();
    }

    @Test
    void aClientThatIsHeldUpForLongerThanTheHoldKeepsItsSockets() {
        Client client = producer(1);
        pass(20);
        client.requestsASecond = 0;
        client.gone = true;
        pass(7);

        client.gone = false;
        client.sockets.keySet().forEach(client::greet);
        pass(1);

        assertThat(client.sockets).hasSize(2);
    }

    @Test
    void everyBrokerMayLureAProducerThatSeldomWrites() {
        Client client = producer(1);
        client.heedsLures = false;
        client.lives = true;
        for (int write = 0; write < 2; write++) {
            client.requestsASecond = 1;
            pass(1);
            client.requestsASecond = 0;
            pass(30);
        }

        assertThat(seats.report(List.of(), QUIET, room, BACK_DOOR, now))
                .singleElement()
                .matches(Wanted::yours);
    }

    @Test
    void aClosingProducerWhoseWordIsLostIsLetGoAlthoughItsTwinWorksOn() {
        Client closing = producer(1);
        Client twin = new Client(1, 2, Kind.IDEMPOTENT);
        twin.requestsASecond = 50;
        pass(20);
        assertThat(closing.sockets).hasSize(2);

        closing.requestsASecond = 0;
        pass(7);

        assertThat(closing.sockets).isEmpty();
        assertThat(twin.sockets).hasSize(2);
    }

    @Test
    void oneThatGreetsElsewhereTooIsLetGoOnceNoWriterSeesIt() {
        Client client = producer(1);
        pass(20);
        client.requestsASecond = 0;

        for (int second = 0; second < 63; second++) {
            client.correlation += 2;
            pass(1);
        }

        assertThat(client.sockets).isEmpty();
    }

    @Test
    void aQuietClientIsKeptWhileItsWriterIsSilentButNotBehindACutLine() {
        Client client = producer(1);
        pass(20);
        writerReports = false;
        client.requestsASecond = 0;

        pass(240);
        assertThat(client.sockets).hasSize(2);

        seats.writerWasAlive(now);
        pass(1);
        assertThat(client.sockets).isEmpty();
    }

    private void loseWriter(int seconds) {
        writerReports = false;
        clients.values().forEach(client -> client.requestsASecond = 0);
        pass(seconds);
    }

    @Test
    void aCallOpensTheBackDoorAndThenRingsButOnlyKnocksForAConsumer() {
        Client producer = producer(1);
        Client consumer = new Client(2, -1, Kind.CONSUMER);
        pass(20);
        seats.committed(List.of(producer.who), COORDINATOR + 1);
        loseWriter(4);

        assertThat(seats.call(now)).isEqualTo(2);
        seats.askedAtDoor(2);
        pass(3);

        assertThat(producer.events).containsExactly("served " + BACK_DOOR, "rung");
        assertThat(lent).containsExactly(COORDINATOR, COORDINATOR + 1);
        assertThat(consumer.events).isEmpty();
        assertThat(consumer.sockets).isEmpty();
        pass(20);
        assertThat(producer.sockets).containsOnlyKeys(BACK_DOOR);
    }

    @Test
    void nobodyIsRungWhileOneOfItsRequestsMayBeWaitingAtALiveBroker() {
        Client asking = producer(1);
        Client moved = producer(2);
        pass(20);
        loseWriter(9);
        asking.correlation++;
        moved.moved = true;
        pass(1);

        seats.call(now);
        pass(3);
        assertThat(asking.events).doesNotContain("rung");
        pass(3);

        assertThat(asking.events).contains("rung");
        assertThat(moved.events).doesNotContain("rung");
        assertThat(moved.sockets).containsOnlyKeys(BACK_DOOR);
    }

    @Test
    void aConsumerEndsWithOneListedSocketHereWhichCarriesItsPushes() {
        Client moving = new Client(1, -1, Kind.CONSUMER);
        Client already = new Client(2, -1, Kind.CONSUMER);
        already.pushesHere = true;

        pass(60);

        assertThat(moving.pushesHere).isTrue();
        assertThat(seats.doors()).hasSize(1);
        assertThat(List.of(moving.lures, already.lures)).containsExactly(4, 2);
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(2, 0));
    }

    @Test
    void aConsumerIsRungOnlyIfTheKnockDoesNotBringIt() {
        Client stuck = new Client(1, -1, Kind.CONSUMER);
        Client moved = new Client(2, -1, Kind.CONSUMER);
        pass(20);
        loseWriter(9);

        seats.call(now);
        pass(3);
        assertThat(stuck.events).isEmpty();
        moved.moved = true;
        pass(3);

        assertThat(stuck.events).containsExactly("rung");
        assertThat(moved.events).isEmpty();
    }

    @Test
    void aNewClientOfTheSameNameIsNotHeldWhileItBootstraps() {
        Client old = producer(1);
        old.heedsLures = false;
        pass(20);
        Client starting = new Client(1, 2, Kind.IDEMPOTENT);
        starting.correlation = 0;
        starting.sockets.put(-1, "bootstrap");

        starting.greet(-1);

        assertThat(starting.events).containsExactly("served -1");
    }

    @Test
    void aProducerThatBootstrapsAgainByItselfDoesNotWaitAtItsBackDoor() {
        Client client = producer(1);
        pass(20);
        writerReports = false;

        client.knowsCluster = false;
        pass(1);

        assertThat(client.sockets).isEmpty();
    }

    @Test
    void luresOfAClientThatNeverComesGrowRareAndItIsCounted() {
        Client deaf = producer(1);
        deaf.heedsLures = false;
        Client untested = new Client(2, -1, Kind.UNTESTED);

        pass(3600);

        assertThat(deaf.lures).isBetween(10, 22);
        assertThat(untested.lures).isZero();
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(0, 2));
    }

    @Test
    void aProducerThatWouldBeLetGoBetweenItsWritesIsNeverLured() {
        Client client = producer(1);

        for (int write = 0; write < 100; write++) {
            client.requestsASecond = 1;
            pass(1);
            client.requestsASecond = 0;
            pass(9);
        }

        assertThat(client.lures).isZero();
    }

    @Test
    void theSocketsOfAClientThatWasKilledAreForgotten() {
        Client client = producer(1);
        pass(20);

        client.gone = true;
        pass(22);

        assertThat(seats.count(now).callable()).isZero();
    }

    @Test
    void aClientThatIsCutOffFromThisClusterIsNotLuredUntilItsRequestsHereHaveTimedOut() {
        Client client = producer(1);
        pass(20);
        int lures = client.lures;

        client.gone = true;
        pass(55);
        assertThat(client.lures).isEqualTo(lures);

        client.gone = false;
        pass(15);
        assertThat(seats.count(now).callable()).isOne();
    }

    @Test
    void twentyThousandClientsTakeNoMoreThanTheRoomAndLeaveNothingBehind() {
        room = 5_000;
        LongStream.range(0, 20_000).forEach(this::producer);

        pass(35);
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(5_000, 15_000));
        assertThat(connections).isEqualTo(10_000);

        clients.clear();
        pass(62);
        assertThat(seats.turn(0, now)).isFalse();
        assertThat(seats.count(now)).isEqualTo(new Seats.Counts(0, 0));
    }
}
