package io.twinlog.core.sim;

import io.twinlog.core.call.LeaseCalls.Grant;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Stamps;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/** Raises the stamps as the agent does, accepts restores as an operator does, and watches what a backup may write. */
final class SimStamps {
    private record Era(UUID link, int generation) {
        static Era of(Link link) {
            return link == null ? null : new Era(link.spec().id(), link.generation());
        }
    }

    private record Stamp(Era era, long value) {}

    private final World world;
    /** What each witness last had from a standby. */
    private final Map<SimWitness, Stamp> lastWords = new HashMap<>();
    /** Those that have restarted since. */
    private final Set<SimWitness> restarted = new HashSet<>();
    /** The backups of which every grantor knows. */
    private final Map<SimCluster, Stamp> exposed = new HashMap<>();

    private final Map<SimCluster, Era> accepted = new HashMap<>();

    SimStamps(World world) {
        this.world = world;
    }

    static long of(Image image) {
        return image.link() == null
                ? 0
                : Stamps.latest(image.attachments().keySet(), image.link().generation());
    }

    void start() {
        turn(world.east);
        turn(world.west);
        world.clock.after(500, this::start);
    }

    void turn(SimCluster writer) {
        Link link = writer.link();
        if (link == null || !link.state().inOffice() || !writer.controllerAnswers()) {
            return;
        }
        SimCluster standby = writer.peer();
        boolean meet = follows(standby.image, link)
                && standby.controllerAnswers()
                && (standby.brokers.stream().anyMatch(SimBroker::servesReaders)
                        || world.weakened(Weakening.UNCONFIRMED_STAMP_RISES))
                && !world.network.isCut(standby.id, writer.id)
                && !world.network.isCut(writer.id, standby.id);
        long own = of(writer.image);
        long lacked = Math.max(
                meet ? of(standby.image) : 0,
                writer.brokers.stream()
                        .filter(broker -> !broker.killed)
                        .mapToLong(broker -> broker.named.required(link))
                        .max()
                        .orElse(0));
        if (lacked > own) {
            foundRestored(writer, lacked);
        } else if (meet && own == of(standby.image)) {
            store(writer, own + 1);
        } else if (meet) {
            store(standby, own);
        }
    }

    private static boolean follows(Image standby, Link writers) {
        return Era.of(writers).equals(Era.of(standby.link()))
                && standby.link().phase().mirrors();
    }

    private void foundRestored(SimCluster writer, long lacked) {
        Era era = Era.of(writer.link());
        if (writer.life == 0 || era.equals(accepted.get(writer))) {
            world.promises.fail(Promises.Invariant.ONE_CHOICE_A_RESTORE, writer.id + " lacks the stamp " + lacked);
        }
        if (world.calm || world.random.nextInt(10) == 0) {
            world.note(() -> "the restore of " + writer.id + " is accepted");
            accepted.put(writer, era);
            exposed.remove(writer);
            store(
                    writer,
                    world.weakened(Weakening.ACCEPTS_AT_THE_NAMED_STAMP)
                            ? lacked
                            : Stamps.accepting(lacked, world.clock.millis()));
        }
    }

    private static void store(SimCluster cluster, long stamp) {
        Map<String, String> attachments = new HashMap<>(cluster.image.attachments());
        attachments.keySet().removeIf(name -> name.startsWith(Stamps.PREFIX));
        attachments.put(Stamps.PREFIX + cluster.link().generation() + "." + stamp, "{}");
        cluster.store(cluster.link(), attachments);
    }

    /** A backup that is as new as a grantor's knowledge is beyond the promise, and so is any once the standby goes back. */
    void restored(SimCluster cluster) {
        exposed.clear();
        accepted.clear();
        Link link = cluster.link();
        if (link == null || !link.state().inOffice()) {
            return;
        }
        Stamp backup = new Stamp(Era.of(link), of(cluster.image));
        if (isBeyond(lastWords.get(world.witnessOf(link)), backup)
                && follows(cluster.peer().image, link)
                && of(cluster.peer().image) > backup.value()
                && cluster.peer().brokers.stream()
                        .allMatch(broker -> follows(broker.view, link) && of(broker.view) > backup.value())) {
            exposed.put(cluster, backup);
        }
    }

    /** A word from before the backup may still be on its way. */
    void told(SimWitness witness, TellWitness told) {
        if (told.mirrors() && told.stamp() != null) {
            Stamp word = new Stamp(new Era(told.seat().link(), told.floor().generation()), told.stamp());
            lastWords.put(witness, word);
            restarted.remove(witness);
            exposed.values().removeIf(backup -> !isBeyond(word, backup));
        }
    }

    void restarted(SimWitness witness) {
        restarted.add(witness);
    }

    /** Once both grantors have lost the stamp, nobody can tell a backup whose operator replaces the standby. */
    void stored(SimCluster cluster, Link was, Link now) {
        Change change = now.state().change();
        if (change != null
                && change.kind() == Change.Kind.CREATE
                && !change.equals(was.state().change())
                && cluster.peer().link() == null
                && restarted.contains(world.witnessOf(was))) {
            exposed.remove(cluster);
        }
    }

    private static boolean isBeyond(Stamp word, Stamp backup) {
        return word != null && word.era().equals(backup.era()) && word.value() > backup.value();
    }

    Grant weaken(Grant grant, Weakening silent) {
        return world.weakened(silent) ? new Grant(grant.granted(), null, grant.boot(), grant.serial()) : grant;
    }

    void checkReaders() {
        exposed.forEach((cluster, backup) -> cluster.brokers.stream()
                .filter(broker -> broker.servesReaders()
                        && broker.view.link().state().inOffice()
                        && backup.era().equals(Era.of(broker.view.link())))
                .forEach(broker -> world.promises.fail(
                        Promises.Invariant.OLD_METADATA_SERVES_NOBODY, broker + " is at " + backup)));
    }

    /** For a broker that holds a lease. */
    void check(SimBroker broker) {
        Stamp backup = exposed.get(broker.cluster);
        if (backup != null && backup.era().equals(Era.of(broker.view.link()))) {
            world.promises.backupHeldLease = true;
            if (!broker.lacksStamp()) {
                world.promises.fail(Promises.Invariant.KNOWN_BACKUP_TAKES_NO_RECORDS, broker + " is at " + backup);
            }
        }
    }
}
