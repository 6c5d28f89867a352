package io.twinlog.agent.bells;

import io.twinlog.agent.bells.ReportClients.Seen;
import io.twinlog.agent.bells.ReportClients.Wanted;
import io.twinlog.agent.bells.ReportClients.Who;
import io.twinlog.agent.bells.ReportPulses.Pulse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The clients of one listener whose sockets this broker keeps. It has no thread and no clock.
 *
 * <p>A held greeting is a request in flight, and Java's {@code close()} waits for those without a limit. So a client is let
 * go when it says that it closes. If that word is lost, it is let go once it has sent nothing else for a while, although its
 * writer was alive.
 */
final class Seats {
    /** Each greeting is answered once in so many turns. */
    static final int TURNS = 20;

    /** A slow producer takes a while to fill its dead sockets, and is rung only then. */
    static final Duration CALL = Duration.ofSeconds(20);

    static final int MAX_SEATS = 50_000;
    /** Far from real IDs, and below the aliases of {@code follow.BrokerLists}. */
    private static final int FIRST_ID = 900_000_000;

    private static final int IDS = 99_000_000;
    /** A producer's two and, if a consumer has the same name, that one's. */
    private static final int MOST_SOCKETS = 4;
    /** A classic consumer repeats its greeting only when it polls or sends a heartbeat. */
    private static final long GONE_NANOS = TimeUnit.SECONDS.toNanos(20);
    /** Bounds the wait of a client whose sockets elsewhere make it look active. */
    private static final long UNREPORTED_NANOS = TimeUnit.SECONDS.toNanos(60);
    /** The same, if pulses with its name still come. They may be another client's. */
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.HOURS.toNanos(1);
    /** By then a default client goes back to its bootstrap servers by itself. */
    private static final long LONGEST_SILENCE_NANOS = TimeUnit.MINUTES.toNanos(5);
    /** A client that has just started is not yet counted as left out. */
    private static final long NEW_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final RandomGenerator random;
    private final BiConsumer<Greeting, List<Integer>> backDoorOpened;
    private final Map<Who, Seat> seats = new HashMap<>();
    private final Map<Integer, Seat> byId = new HashMap<>();
    private final Map<Long, Set<Seat>> byName = new HashMap<>();
    private final Map<String, Seat> backDoors = new HashMap<>();
    /** When a client of each name last showed that it would announce its close. */
    private final Map<Long, Heard> announcing = new HashMap<>();

    private long quietNanos;
    private long reportNanos;
    private long aliveNanos;
    private @Nullable Long calledNanos;

    private record Heard(long nanos, boolean here) {}

    record Counts(long callable, long uncallable) {}

    /** @param backDoorOpened hears of each greeting that is let through at a call, and of its producer's old coordinators */
    Seats(RandomGenerator random, BiConsumer<Greeting, List<Integer>> backDoorOpened, long now) {
        this.random = random;
        this.backDoorOpened = backDoorOpened;
        reportNanos = now;
        aliveNanos = now;
    }

    static boolean isLure(int node) {
        return node >= FIRST_ID && node < FIRST_ID + IDS;
    }

    /** An ID under which a broker of this cluster is listed, when the other has its own. */
    static boolean isAlias(int node) {
        return node >= FIRST_ID + IDS;
    }

    /**
     * @param quiet for how long a client that sends nothing is held
     * @param room how many clients may have sockets here
     */
    synchronized List<Wanted> report(List<Seen> clients, Duration quiet, int room, int backDoorId, long now) {
        quietNanos = quiet.toNanos();
        reportNanos = now;
        aliveNanos = now;
        if (calledNanos != null) {
            return List.of();
        }
        Set<Seat> granted = new HashSet<>();
        for (Seen seen : clients) {
            Seat seat = seats.size() < MAX_SEATS
                    ? seats.computeIfAbsent(seen.who(), who -> new Seat(seen, now))
                    : seats.get(seen.who());
            if (seat != null) {
                seat.reported(seen, quietNanos, now);
                Heard pulse = lastPulse(seat);
                seat.announces = pulse != null;
                seat.pushesHere = pulse != null && pulse.here();
                if (seat.isWanted() && admit(seat, room) && seat.attempts(now)) {
                    granted.add(seat);
                }
            }
        }
        // Any broker may get the request for metadata that lures a client, or prepares it.
        return byId.values().stream()
                .filter(Seat::isWanted)
                .map(seat -> seat.wanted(backDoorId, granted.contains(seat) || seat.isWantedEverywhere()))
                .toList();
    }

    synchronized void committed(List<Who> producers, int groupCoordinator) {
        producers.stream()
                .map(seats::get)
                .filter(seat -> seat != null)
                .forEach(seat -> seat.groupCoordinator = groupCoordinator);
    }

    /** @param here whether a broker of this cluster got them */
    synchronized void pulses(List<Pulse> pulses, boolean here, long now) {
        Map<Long, List<Pulse>> closing = new HashMap<>();
        for (Pulse pulse : pulses) {
            if (pulse.closes()) {
                closing.computeIfAbsent(pulse.name(), name -> new ArrayList<>()).add(pulse);
            } else if (announcing.size() < MAX_SEATS || announcing.containsKey(pulse.name())) {
                announcing.put(pulse.name(), new Heard(now, here));
            }
        }
        if (closing.isEmpty() || calledNanos != null) {
            return;
        }
        for (Seat seat : byId.values()) {
            Stream.of(seat.who.name(), seat.localName)
                    .flatMap(name -> closing.getOrDefault(name, List.of()).stream())
                    .filter(seat::mayHaveSent)
                    .findFirst()
                    .ifPresent(pulse -> closes(seat, pulse, now));
        }
    }

    /** A back door names no node, so that of a client with the same name and about as many requests may be its own. */
    private void closes(Seat seat, Pulse pulse, long now) {
        int lowest = seat.bell == null ? pulse.correlation() : seat.bell.last().correlation();
        seat.letGo(now);
        named(seat.localName).forEach(twin -> twin.dropBackDoorBetween(lowest, pulse.correlation()));
    }

    /** It has its local name only in pulses that it sends to this cluster. */
    private @Nullable Heard lastPulse(Seat seat) {
        Heard atWriter = announcing.get(seat.who.name());
        Heard here = announcing.get(seat.localName);
        return here == null || (atWriter != null && atWriter.nanos() - here.nanos() > 0) ? atWriter : here;
    }

    private boolean admit(Seat seat, int room) {
        while (seat.id == 0 && byId.size() < room) {
            int id = FIRST_ID + 2 * random.nextInt(IDS / 2);
            if (byId.putIfAbsent(id, seat) == null) {
                seat.id = id;
                byName.computeIfAbsent(seat.localName, name -> new HashSet<>()).add(seat);
            }
        }
        return seat.id != 0;
    }

    /** The consumer of this name that lacks a held socket, for a request at its door. */
    synchronized @Nullable Wanted wantedAtDoor(long name) {
        return named(name).stream()
                .filter(seat -> calledNanos == null && seat.isConsumer() && seat.isWanted() && seat.door != null)
                .map(seat -> seat.wanted(0, false))
                .findAny()
                .orElse(null);
    }

    /** Returns whether a consumer of this name was to open such a connection. */
    synchronized boolean takesAsDoor(long name, String connection) {
        for (Seat seat : named(name)) {
            if (seat.isConsumer() && seat.door == null) {
                seat.door = connection;
                return true;
            }
        }
        return false;
    }

    synchronized void askedAtDoor(long name) {
        named(name).stream()
                .filter(seat -> calledNanos != null && seat.isConsumer())
                .forEach(seat -> seat.arrived = true);
    }

    synchronized List<String> doors() {
        return byId.values().stream()
                .map(seat -> seat.door)
                .filter(door -> door != null)
                .toList();
    }

    synchronized void doorClosed(long name, String connection) {
        named(name).stream().filter(seat -> connection.equals(seat.door)).forEach(seat -> seat.door = null);
    }

    private Set<Seat> named(long name) {
        return byName.getOrDefault(name, Set.of());
    }

    /** Returns whether it has taken the greeting. Otherwise that is an ordinary one. */
    synchronized boolean greet(Greeting greeting, long now) {
        if (greeting.node() >= 0 && !isLure(greeting.node())) {
            return false;
        }
        return isLure(greeting.node()) ? greetLured(greeting, now) : greetUnnamed(greeting, now);
    }

    private boolean greetLured(Greeting greeting, long now) {
        Seat seat = byId.get(greeting.node() & ~1);
        boolean bell = seat != null && greeting.node() == seat.id;
        HeldSocket held = seat == null ? null : bell ? seat.bell : seat.knocker;
        if (seat == null || (held == null ? calledNanos != null || !seat.isWanted() : !held.carries(greeting))) {
            greeting.hangUp();
        } else if (held != null) {
            held.greeted(greeting, sockets(seat), now);
        } else {
            rename(seat, greeting.name());
            if (bell) {
                seat.bell = new HeldSocket(greeting, now);
            } else {
                seat.knocker = new HeldSocket(greeting, now);
            }
        }
        return true;
    }

    private boolean greetUnnamed(Greeting greeting, long now) {
        Seat known = backDoors.get(greeting.connection());
        if (known != null && known.backDoor != null && known.backDoor.carries(greeting)) {
            if (calledNanos == null) {
                known.backDoor.greeted(greeting, sockets(known), now);
                return true;
            }
            known.backDoor = null;
            backDoorOpened.accept(greeting, known.coordinators());
            return false;
        }
        for (Seat seat : named(greeting.name())) {
            for (HeldSocket socket : seat.held()) {
                if (socket.carries(greeting)) {
                    return leavesByItself(seat, socket, greeting, now);
                }
            }
        }
        Seat nearest = named(greeting.name()).stream()
                .filter(seat -> calledNanos == null && seat.distanceToBackDoor(greeting) >= 0)
                .min(Comparator.comparingInt(seat -> seat.distanceToBackDoor(greeting)))
                .orElse(null);
        if (nearest != null) {
            nearest.backDoor = new HeldSocket(greeting, now);
            backDoors.put(greeting.connection(), nearest);
        }
        return nearest != null;
    }

    /** A bell names no node once its client has gone back to its bootstrap servers. It would now wait for the back door. */
    private boolean leavesByItself(Seat seat, HeldSocket bell, Greeting greeting, long now) {
        bell.greeted(greeting, sockets(seat), now);
        if (calledNanos == null) {
            seat.letGo(now);
        }
        return true;
    }

    /** Those of other seats with its name may be its own, lured by an answer that was meant for another. */
    private int sockets(Seat seat) {
        return (int) named(seat.localName).stream()
                .flatMap(other -> other.held().stream())
                .limit(MOST_SOCKETS)
                .count();
    }

    private void rename(Seat seat, long name) {
        unname(seat);
        seat.localName = name;
        byName.computeIfAbsent(name, first -> new HashSet<>()).add(seat);
    }

    private void unname(Seat seat) {
        byName.computeIfPresent(seat.localName, (name, all) -> all.remove(seat) && all.isEmpty() ? null : all);
    }

    /** From another source than its reports, as when the line to it is cut. */
    synchronized void writerWasAlive(long nanos) {
        aliveNanos = nanos - aliveNanos > 0 ? nanos : aliveNanos;
    }

    /** Answers the greetings whose turn it is, or goes on with a call. Returns whether any client has a place here. */
    synchronized boolean turn(int turn, long now) {
        if (calledNanos != null) {
            goOnCalling(now - calledNanos, now);
            return true;
        }
        for (Seat seat : byId.values()) {
            // Half a round apart, so that a bell's correlation ID shows every other request.
            int late = Math.floorMod(turn - seat.localName % TURNS, TURNS);
            if (late == 0 || late == TURNS / 2) {
                tend(seat, late == 0, now);
            }
        }
        if (turn == 0) {
            forgetUnreported(now);
        }
        return !byId.isEmpty();
    }

    private void tend(Seat seat, boolean bell, long now) {
        for (HeldSocket socket : seat.held()) {
            if ((socket == seat.bell) != bell) {
                continue;
            }
            // Up to its last greeting it is known to have been quiet, and no further.
            long watchedNanos = socket.greetedNanos() - aliveNanos < 0 ? socket.greetedNanos() : aliveNanos;
            if (watchedNanos - socket.activeNanos() >= quietNanos) {
                seat.letGo(now);
                return;
            }
            if (!seat.repeat(socket) && now - socket.greetedNanos() > GONE_NANOS) {
                seat.lose(socket, now);
            }
        }
    }

    private void forgetUnreported(long now) {
        announcing.values().removeIf(pulse -> now - pulse.nanos() > Pulse.VALID_NANOS);
        for (Seat seat : new ArrayList<>(seats.values())) {
            Heard pulse = lastPulse(seat);
            long heardNanos =
                    pulse != null && pulse.nanos() - seat.reportedNanos > 0 ? pulse.nanos() : seat.reportedNanos;
            if (reportNanos - heardNanos > UNREPORTED_NANOS
                    || now - heardNanos > LONGEST_SILENCE_NANOS
                    || now - seat.reportedNanos > LONGEST_PAUSE_NANOS) {
                seat.letGo(now);
                seats.remove(seat.who);
                byId.remove(seat.id);
                unname(seat);
            }
        }
        backDoors.entrySet().removeIf(entry -> {
            HeldSocket socket = entry.getValue().backDoor;
            return socket == null || !socket.last().connection().equals(entry.getKey());
        });
    }

    /** Begins to call every client out of the other cluster, and returns how many have a bell. */
    synchronized long call(long now) {
        calledNanos = now;
        long called = byId.values().stream().filter(seat -> seat.bell != null).count();
        goOnCalling(0, now);
        return called;
    }

    private void goOnCalling(long sinceNanos, long now) {
        if (sinceNanos > CALL.toNanos()) {
            clear();
        } else {
            byId.values().forEach(seat -> seat.call(sinceNanos, now));
        }
    }

    synchronized boolean isCalling() {
        return calledNanos != null;
    }

    /** Lets every client go, without a call. */
    synchronized void clear() {
        byId.values().forEach(seat -> seat.held().forEach(seat::drop));
        List.of(seats, byId, byName, backDoors).forEach(Map::clear);
        calledNanos = null;
    }

    synchronized Counts count(long now) {
        List<Seat> working = seats.values().stream()
                .filter(seat -> seat.isComplete() || seat.reportedNanos - seat.seatedNanos > NEW_NANOS)
                .filter(seat -> seat.isComplete() || now - seat.reportedNanos < NEW_NANOS)
                .toList();
        long callable = working.stream().filter(Seat::isComplete).count();
        return new Counts(callable, working.size() - callable);
    }
}
