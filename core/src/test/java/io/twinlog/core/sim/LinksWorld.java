package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Operator;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.move.MoveNames;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * One run with several links: the real drivers, leases and witness split, move and merge three topics through a storm of
 * faults and flips, most of them aimed at a move's steps. {@link World} has the finer faults of a single link.
 */
final class LinksWorld {
    static final List<String> TOPICS = List.of("orders", "cards", "fx");
    private static final List<String> LINKS = List.of("main", "side");
    private static final long STORM_MILLIS = 60_000;
    private static final long SAMPLE_MILLIS = 20;

    enum Broken {
        TWO_WRITERS,
        /** The standby took names without all of their records and commits. */
        NOT_WHOLE,
        /** The writer wrote a name in a link that the standby, or one of its live brokers, does not have it in. */
        WRITTEN_IN_ANOTHER_LINK,
        STUCK
    }

    /** Each takes one rule out. */
    enum Flaw {
        NONE(null),
        LINKS_CHANGE_ONE_BY_ONE(Broken.TWO_WRITERS),
        NO_NEW_TERM(Broken.TWO_WRITERS),
        WITNESS_FORGETS_MOVES(Broken.TWO_WRITERS),
        OPENS_WHEN_THE_STANDBY_IS_SILENT(Broken.WRITTEN_IN_ANOTHER_LINK),
        ANY_VIEW_OF_THE_STANDBY_OPENS(Broken.WRITTEN_IN_ANOTHER_LINK),
        ANY_VIEW_OF_THE_WRITER_CLOSES(Broken.NOT_WHOLE),
        COPIES_MAY_LAG(Broken.NOT_WHOLE),
        TARGETS_SHADOW_MAY_LAG(Broken.NOT_WHOLE);

        final Broken breaks;

        Flaw(Broken breaks) {
            this.breaks = breaks;
        }
    }

    final Clock clock = new Clock();
    final SplittableRandom random;
    final Flaw flaw;
    final LinksCluster east = new LinksCluster(this, "east");
    final LinksCluster west = new LinksCluster(this, "west");
    final boolean restores;
    boolean calm = true;
    Broken broken;
    String detail = "";
    int moved;
    int refused;
    int restored;
    int vouched;
    int flips;

    private final Consumer<String> trace;
    private final double lateShare;
    private WitnessLedger witness;
    private long witnessDownUntil;
    private long lineCutUntil;
    private boolean keepsBackups;

    /** @param trace null to run faster */
    LinksWorld(long seed, Flaw flaw, Consumer<String> trace) {
        this.flaw = flaw;
        this.trace = trace;
        random = new SplittableRandom(seed);
        restores = flaw == Flaw.NONE ? seed % 2 == 1 : flaw == Flaw.NO_NEW_TERM || flaw == Flaw.WITNESS_FORGETS_MOVES;
        lateShare = pick(0.0, 0.0, 0.01, 0.03);
        restartWitness(0);
    }

    private void begin(List<String> listeners) {
        east.start(false);
        west.start(true);
        List<String> peer = List.of("peer");
        NameFilter all = NameFilter.ALL;
        var policy = new FailoverPolicy(FailoverPolicy.Mode.OFF, null, 4000, pick(LinkMode.values()), 1000);
        send(
                east,
                new Operator.CreateLink(
                        "main", peer, peer, "w", "w", all, all, all, listeners, false, 0, false, false, false, policy,
                        null));
        sample();
        clock.runFor(8000);
    }

    /**
     * The standby returns to a backup from before a move, and an operator vouches for the dead writer, which then returns
     * behind a cut line. The links have no following listener, since a shared one asks for all links anyway.
     *
     * @param knowsSide whether the backup has the link that the names went to
     */
    LinksWorld vouchFromBehindAMove(boolean knowsSide) {
        begin(List.of());
        if (knowsSide) {
            split("fx", MoveNames.Kind.SPLIT);
        }
        west.takeBackup();
        keepsBackups = true;
        split("cards", knowsSide ? MoveNames.Kind.MOVE : MoveNames.Kind.SPLIT);
        east.die(45_000, false);
        west.die(3000, true);
        lineCutUntil = clock.millis() + 70_000;
        clock.runFor(8000);
        vouch("main", false);
        if (!west.writes("cards")) {
            LINKS.forEach(link -> vouch(link, true));
        }
        clock.runFor(lineCutUntil - clock.millis() - 1);
        if (!west.writes("cards")) {
            fail(Broken.STUCK, "west has " + west.image.links());
        }
        clock.runFor(10_000);
        return this;
    }

    private void split(String topic, MoveNames.Kind kind) {
        List<String> names = List.of(topic);
        for (int left = 20; !east.image.linkOf(topic).name().equals("side"); left--) {
            if (left == 0) {
                throw new IllegalStateException(topic + " did not move");
            }
            send(east, new MoveNames(kind, "main", "side", names, names, names, false, false, 2000));
            clock.runFor(3000);
        }
    }

    private void vouch(String link, boolean all) {
        send(west, new Operator.StartFlip(link, Kind.FAILOVER, false, 5000, true, 0, 0, false, false, null, true, all));
        clock.runFor(12_000);
    }

    LinksWorld run() {
        begin(List.of("CLIENTS"));
        calm = false;
        every(1000, this::command);
        every(15_000, this::fault);
        clock.runFor(STORM_MILLIS);
        calm = true;
        note(() -> "the storm ends");
        for (int left = 60; broken == null && (left > 45 || !isSettled()); left--) {
            if (left == 0) {
                fail(Broken.STUCK, "east has " + east.image.links() + ", and west " + west.image.links());
            }
            List.of(east, west).forEach(cluster -> LINKS.forEach(link -> flip(cluster, link, Kind.REJOIN)));
            clock.runFor(2000);
        }
        return this;
    }

    /** After a restore only an operator can choose a writer, and {@link World} plays that through. */
    private boolean isSettled() {
        List<LinksCluster> both = List.of(east, west);
        boolean agree = east.image.links().stream().allMatch(link -> {
            Link other = west.image.link(link.name());
            return other == null
                    || !other.spec().id().equals(link.spec().id())
                    || Members.of(link.spec()).equals(Members.of(other.spec()));
        });
        return agree
                && both.stream()
                        .allMatch(
                                cluster -> Links.transfer(cluster.image.links()).isEmpty())
                && (restored > 0
                        || TOPICS.stream()
                                .allMatch(topic -> both.stream()
                                        .anyMatch(cluster ->
                                                cluster.brokers.stream().allMatch(broker -> broker.writes(topic))
                                                        && cluster.peer()
                                                                        .image
                                                                        .linkOf(topic)
                                                                        .phase()
                                                                == Phase.FOLLOWING)));
    }

    private void every(int meanMillis, Runnable action) {
        clock.after(random.nextInt(2 * meanMillis), () -> {
            if (!calm) {
                action.run();
                every(meanMillis, action);
            }
        });
    }

    private void sample() {
        east.sample();
        west.sample();
        checkWriters();
        clock.after(SAMPLE_MILLIS, this::sample);
    }

    void checkWriters() {
        for (String topic : TOPICS) {
            if (east.writes(topic) && west.writes(topic)) {
                fail(Broken.TWO_WRITERS, topic);
            }
        }
    }

    private void command() {
        LinksCluster cluster = pick(east, west);
        String link = pick("main", "side");
        String other = link.equals("main") ? "side" : "main";
        List<String> topics = List.of(pick("cards", "fx"));
        int dice = random.nextInt(20);
        if (dice < 13) {
            MoveNames.Kind kind =
                    dice < 4 ? MoveNames.Kind.SPLIT : dice < 12 ? MoveNames.Kind.MOVE : MoveNames.Kind.MERGE;
            var order = new MoveNames(kind, link, other, topics, topics, topics, false, false, 2000);
            send(east, order);
            send(west, order);
        } else if (dice < 14) {
            LINKS.forEach(each -> flip(cluster, each, Kind.SWITCHOVER));
        } else if (dice < 15) {
            flip(cluster, link, pick(Kind.SWITCHOVER, Kind.FAILOVER));
        } else if (dice < 19) {
            List.of(east, west).forEach(each -> flip(each, link, Kind.REJOIN));
        } else if (cluster.peer().isDead()) {
            send(cluster, new MoveNames.GiveUpMove());
        }
    }

    /** The operator says that it is for all links, and may then not get to the others. */
    private void flip(LinksCluster cluster, String link, Kind kind) {
        send(cluster, new Operator.StartFlip(link, kind, false, 5000, false, 0, 0, false, true, null, true, true));
    }

    private void send(LinksCluster cluster, Call<?> order) {
        cluster.enter(order, (answer, failure) -> {
            if (failure == null || order instanceof MoveNames) {
                note(() -> cluster.id + " answers " + order + ": "
                        + (failure == null ? "done" : Futures.message(failure)));
            }
        });
    }

    /** A cluster has stored a step of a move. */
    void stepped(LinksCluster cluster) {
        if (!calm && random.nextInt(6) == 0) {
            clock.after(random.nextInt(60), this::fault);
        }
        if (!keepsBackups && random.nextInt(3) == 0) {
            cluster.takeBackup();
        }
    }

    private void fault() {
        LinksCluster cluster = pick(east, west);
        long millis = pick(300, 1500, 3000, 9000);
        int dice = random.nextInt(restores ? 18 : 9);
        note(() -> "fault " + dice + " on " + cluster.id + " for " + millis + " ms");
        LinksBroker broker = cluster.brokers.get(pick(0, 0, 1, 2));
        switch (dice) {
            case 0 -> cluster.restart(broker.id, millis);
            case 1 -> broker.pausedUntil = clock.millis() + millis;
            case 2, 3 -> broker.laggingUntil = clock.millis() + millis;
            case 4 -> lineCutUntil = clock.millis() + millis;
            case 5 -> restartWitness(millis);
            case 6 -> cluster.die(millis + 3000, false);
            case 7 -> flip(cluster, pick("main", "side"), Kind.FAILOVER);
            case 8 -> {
                cluster.die(millis + 3000, false);
                failOverSoon(cluster.peer());
            }
            default -> {
                // Such a cluster meets the witness first, and perhaps an operator who takes the other for lost.
                cluster.die(3000, true);
                lineCutUntil = clock.millis() + 5000 + 2 * millis;
                failOverSoon(pick(cluster, cluster, cluster.peer()));
            }
        }
    }

    private void failOverSoon(LinksCluster cluster) {
        clock.after(random.nextInt(6000), () -> flip(cluster, pick("main", "side"), Kind.FAILOVER));
    }

    private void restartWitness(long downMillis) {
        witness = new WitnessLedger(this::randomId, clock::nanos);
        witnessDownUntil = clock.millis() + downMillis;
    }

    /** Null if it is down. */
    Object askWitness(Call<?> call) {
        if (clock.millis() < witnessDownUntil) {
            return null;
        }
        if (call instanceof LeaseCalls.TellWitness told) {
            return witness.tell(
                    flaw != Flaw.WITNESS_FORGETS_MOVES
                            ? told
                            : new LeaseCalls.TellWitness(
                                    told.seat(),
                                    told.clusterId(),
                                    told.floor(),
                                    told.alone(),
                                    told.boot(),
                                    told.mirrors(),
                                    told.seal(),
                                    told.stamp(),
                                    told.unbrokenSince(),
                                    told.pin(),
                                    told.after(),
                                    0));
        }
        return witness.ask((LeaseCalls.AskWitness) call);
    }

    boolean isLineCut() {
        return clock.millis() < lineCutUntil;
    }

    /** A message may be lost, or arrive long after its timeout, or twice. */
    void carry(int usualMillis, Runnable arrive) {
        double dice = calm ? 1 : random.nextDouble();
        if (dice < lateShare) {
            clock.after(random.nextInt(20_000), arrive);
        }
        if (dice >= lateShare / 2) {
            clock.after(1 + random.nextInt(usualMillis), arrive);
        }
    }

    void fail(Broken promise, String what) {
        if (broken == null) {
            note(() -> "BROKEN: " + promise + " " + what);
            broken = promise;
            detail = what;
        }
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    UUID randomId() {
        return new UUID(random.nextLong(), random.nextLong());
    }

    void note(Supplier<String> event) {
        if (trace != null) {
            trace.accept(clock.millis() + " " + event.get());
        }
    }
}
