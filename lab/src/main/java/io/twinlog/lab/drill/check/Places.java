package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;
import static io.twinlog.lab.drill.record.Clock.SECOND_US;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.GroupStyle;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** P3: no switchover and no fault by itself costs a running member its place in a partition, and a lossy failover does so once. */
final class Places {
    /** A session of 45 s can end unnoticed only if commits stop for this long, since heartbeats are up to 5 s apart. */
    private static final long LAPSE_US = 30 * SECOND_US;

    private record Reread(Read read, long previousUs) {}

    private record Dismissal(Client member, int partition, Flip failover) {}

    private final Evidence evidence;
    private final Queue<Reread> rereads = new ConcurrentLinkedQueue<>();

    /** When each member sent a commit that was acknowledged, which shows that it was still in its group. */
    private final Map<Client, NavigableSet<Long>> contacts = new ConcurrentHashMap<>();

    Places(Evidence evidence) {
        this.evidence = evidence;
    }

    void noteCommits(PartitionHistory partition, Client group) {
        if (member(group)) {
            partition
                    .commits
                    .getOrDefault(group, List.of())
                    .forEach(commit -> contactsOf(group).add(commit.sentUs()));
        }
    }

    /** A member that read on in one history goes back to where the other begins, and may have read that before. */
    void wentBack(PartitionHistory partition, Read read, long previousUs) {
        if (member(read.reader()) && !partition.tears.rewound(read)) {
            rereads.add(new Reread(read, previousUs));
        }
    }

    void conclude() {
        Set<Dismissal> used = new HashSet<>();
        for (Reread reread : rereads) {
            Read read = reread.read;
            // librdkafka hands out one partition's backlog before it turns to the next.
            long fromUs = read.reader().role() == Role.LIBRDKAFKA_GROUP ? reread.previousUs : read.atUs();
            long noticedUs = read.reader().role() == Role.LIBRDKAFKA_GROUP
                    ? evidence.excuses().firstFailoverUs(fromUs, read.atUs())
                    : read.atUs();
            Optional<Flip> failover = evidence.excuses().failoverJustBefore(noticedUs);
            Optional<Flip> beside = evidence.excuses()
                    .dismissalBeside(fromUs, read.atUs())
                    .filter(any -> evidence.layout().isInOtherLink(read.reader()));
            boolean dismissed = Stream.concat(failover.filter(Flip::lossy).stream(), beside.stream())
                    .anyMatch(flip -> used.add(new Dismissal(read.reader(), read.partition(), flip)));
            if (!dismissed
                    && (!evidence.excuses().troubled(read.atUs()) || !(lapsed(read) || rejoinedByItself(reread)))) {
                evidence.findings()
                        .add(
                                failover.filter(Flip::lossless).isPresent()
                                        ? Rule.LOSSLESS_PLACE_KEPT
                                        : Rule.MEMBERS_KEEP_PLACE,
                                evidence.layout().name(read.partition()) + ": " + describe(read)
                                        + " again, although nothing had cost "
                                        + read.reader().withStyle()
                                        + " its partitions");
            }
        }
    }

    /** Whether the member was out of touch for long enough, until shortly before. */
    private boolean lapsed(Read read) {
        long laterUs = read.atUs();
        for (long contactUs : contactsOf(read.reader()).headSet(laterUs, false).descendingSet()) {
            if (laterUs - contactUs >= LAPSE_US) {
                return true;
            }
            if (read.atUs() - contactUs >= LAPSE_US) {
                return false;
            }
            laterUs = contactUs;
        }
        return laterUs - evidence.timeline().startUs() >= LAPSE_US;
    }

    /** Kafka's classic consumer gives up its partitions whenever it has lost its metadata, as when its brokers do not answer. */
    private boolean rejoinedByItself(Reread reread) {
        Client group = reread.read.reader();
        return group.role() != Role.LIBRDKAFKA_GROUP
                && group.groupStyle() == GroupStyle.CLASSIC_PROTOCOL
                && evidence.excuses()
                        .brokersSilent(
                                Objects.requireNonNullElse(contactsOf(group).lower(reread.previousUs), 0L),
                                reread.read.atUs());
    }

    private NavigableSet<Long> contactsOf(Client group) {
        return contacts.computeIfAbsent(group, key -> new ConcurrentSkipListSet<>());
    }

    private static boolean member(Client group) {
        return group.role() == Role.LIBRDKAFKA_GROUP
                || (group.role() != Role.LIGHT_GROUP && group.groupStyle() != GroupStyle.RESUMING);
    }
}
