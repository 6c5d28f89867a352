package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.record.Clock.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Made;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Event.Stopped;
import io.twinlog.lab.drill.record.Recording;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import io.twinlog.lab.drill.record.Timeline.Suffix;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A short, honest drill for tests to spoil: east fails over to west from second 40 to 45 and rejoins
 * from 60 to 65. Every partition is cut at offset 3, where east had acknowledged one more record.
 */
final class Story implements Recording {
    static final int DIRECT = 0;
    static final int INPUT = 1;
    static final int OUTPUT = 2;
    static final int DEBITS = 3;
    static final int CREDITS = 4;
    static final int PLAIN = 5;
    static final long CUT = 3;
    static final Client PRODUCER = new Client(Role.PRODUCER, 0);
    static final Client TRANSACTOR = new Client(Role.TRANSACTOR, 0);
    static final Client GROUP = new Client(Role.GROUP, 2);

    /** Committed at offset 1 of both ledgers; open at offset 2; committed at offset 4. */
    static final long KEPT = TRANSACTOR.id(1);

    static final long OPEN = TRANSACTOR.id(2);
    private static final long LATER = TRANSACTOR.id(3);
    private static final Client PIPELINE = new Client(Role.PIPELINE, 0);

    static final String PROFILE = """
      partitions = 6
      topics = 6
      groups = 3
      stock_groups = 3
      open_transactions = 1
      """;

    Layout layout = new Layout(Profiles.parse(PROFILE));
    final List<Event> events = new ArrayList<>();
    final Map<Integer, Long> cuts = new HashMap<>();
    final Map<Integer, Set<Long>> aborted = new HashMap<>(Map.of(DEBITS, Set.of(2L), CREDITS, Set.of(2L)));
    final Map<Integer, Set<Long>> undone = new HashMap<>();
    final Map<Integer, Suffix> suffixes = new HashMap<>();
    final Map<Integer, Suffix> dropped = new HashMap<>();
    final List<Flip> laterFlips = new ArrayList<>();
    final List<Flip> besides = new ArrayList<>();
    final List<Fault> faults = new ArrayList<>();
    final List<Path> logs = new ArrayList<>();
    long orderedUs = us(40);
    long endUs = us(100);
    Step step = Step.FAILOVER;
    boolean lossless;
    boolean lossAccepted;
    private int sequence;

    Story() {
        for (int partition = 0; partition <= PLAIN; partition++) {
            boolean ledger = partition == DEBITS || partition == CREDITS;
            Client east = partition == DIRECT ? Role.DIRECT_PRODUCER.at(Site.EAST) : PRODUCER;
            Client west = partition == DIRECT ? Role.DIRECT_PRODUCER.at(Site.WEST) : PRODUCER;
            store(send(partition, east, 0, 0, 10));
            store(send(partition, ledger ? TRANSACTOR : east, ledger ? KEPT : 0, 1, 20));
            store(send(partition, ledger ? TRANSACTOR : east, ledger ? OPEN : 0, 2, 38));
            Sent lost = send(partition, east, 0, CUT, 39);
            events.add(read(Role.WATCHER.at(Site.EAST), lost, 39));
            events.add(read(Role.QUARANTINE.at(Site.EAST), lost, 66));
            store(send(partition, PRODUCER, 0, CUT, 46));
            store(send(partition, ledger ? TRANSACTOR : west, ledger ? LATER : 0, 4, 47));
            cuts.put(partition, CUT);
            suffixes.put(partition, new Suffix(CUT, CUT + 1));
        }
        for (int offset = 0; offset < 5; offset++) {
            long transaction = PIPELINE.id(offset + 1);
            store(
                    send(OUTPUT, PIPELINE, transaction, 5 + offset, 50),
                    stored(INPUT, offset).id());
            events.add(
                    new Made(PLAIN, stored(PLAIN, 0).id(), stored(INPUT, offset).id()));
            events.add(new Ended(transaction, 1, Outcome.COMMITTED, us(50), us(50), us(51)));
        }
        events.add(new Ended(KEPT, 2, Outcome.COMMITTED, us(20), us(21), us(21)));
        events.add(new Ended(OPEN, 2, Outcome.REFUSED, us(38), us(41), us(46)));
        events.add(new Ended(LATER, 2, Outcome.COMMITTED, us(47), us(48), us(48)));
        events.add(new Committed(PLAIN, GROUP, 2, us(21), us(21)));
        for (int partition = 0; partition <= PLAIN; partition++) {
            for (Site site : Site.values()) {
                long end = partition == OUTPUT ? 10 : 5;
                events.add(new Stopped(partition, Role.SCANNER.at(site), end, end));
                events.add(new Stopped(partition, Role.COMMITTED_SCANNER.at(site), end, end));
            }
        }
    }

    static long us(double second) {
        return Math.round(second * SECOND_US);
    }

    /** Each record is large enough for the whole story to carry the profile's rate. */
    Sent send(int partition, Client sender, long transaction, long offset, double second) {
        Sent sent = new Sent(
                partition,
                sender.id(++sequence),
                transaction,
                100_000_000,
                true,
                offset,
                us(second),
                us(second + 0.01));
        events.add(sent);
        return sent;
    }

    void store(Sent sent) {
        store(sent, 0);
    }

    /** Puts a record in both logs, and has everyone who should read it do so. */
    void store(Sent sent, long source) {
        List<Client> readers = new ArrayList<>(List.of(Role.SCANNER.at(Site.EAST), Role.SCANNER.at(Site.WEST)));
        if (sent.transaction() != OPEN) {
            readers.addAll(List.of(Role.COMMITTED_SCANNER.at(Site.EAST), Role.COMMITTED_SCANNER.at(Site.WEST)));
            layout.groups().stream()
                    .filter(group -> layout.partitionsOf(group).anyMatch(p -> p == sent.partition()))
                    .forEach(readers::add);
        }
        int epoch = sent.offset() < CUT ? 0 : 100;
        readers.forEach(reader -> events.add(new Read(
                sent.partition(),
                reader,
                sent.offset(),
                epoch,
                sent.id(),
                sent.transaction(),
                source,
                sent.doneUs() + us(0.5))));
    }

    /** A reading of a record that east wrote. */
    static Read read(Client reader, Sent sent, double second) {
        return new Read(sent.partition(), reader, sent.offset(), 0, sent.id(), sent.transaction(), 0, us(second));
    }

    /** The record that survived at an offset. */
    Sent stored(int partition, long offset) {
        return sentAt(partition, offset).reduce((first, second) -> second).orElseThrow();
    }

    Sent lost(int partition) {
        return sentAt(partition, CUT).findFirst().orElseThrow();
    }

    private Stream<Sent> sentAt(int partition, long offset) {
        return events.stream()
                .filter(Sent.class::isInstance)
                .map(Sent.class::cast)
                .filter(sent -> sent.partition() == partition && sent.offset() == offset);
    }

    /** Adds a reading before those of later times. */
    void readInOrder(Read read) {
        events.add(read);
        events.sort(Comparator.comparingLong(event -> event instanceof Read one ? one.atUs() : 0));
    }

    void forgetReads(int partition, long offset, Predicate<Client> readers) {
        events.removeIf(event -> event instanceof Read read
                && read.partition() == partition
                && read.offset() == offset
                && readers.test(read.reader()));
    }

    /** Makes a reader get to the plain partition's records from an offset on only at this second. */
    void delayReads(Client reader, long offset, double second) {
        events.replaceAll(event ->
                event instanceof Read r && r.reader().equals(reader) && r.partition() == PLAIN && r.offset() >= offset
                        ? new Read(PLAIN, reader, r.offset(), r.leaderEpoch(), r.id(), 0, 0, us(second))
                        : event);
    }

    void changeProfile(String lines) {
        layout = new Layout(Profiles.parse(PROFILE + lines));
    }

    /** Makes the scans into what watchers saw during a run that kept nothing to scan. */
    void shortenRetention() {
        changeProfile("retention_s = 60");
        events.replaceAll(event -> {
            if (event instanceof Read r) {
                return new Read(
                        r.partition(),
                        watcher(r.reader()),
                        r.offset(),
                        r.leaderEpoch(),
                        r.id(),
                        r.transaction(),
                        r.source(),
                        r.atUs());
            }
            return event instanceof Stopped s
                    ? new Stopped(s.partition(), watcher(s.reader()), s.position(), s.logEnd())
                    : event;
        });
        events.sort(Comparator.comparingLong(event -> event instanceof Read read ? read.atUs() : 0));
    }

    private static Client watcher(Client reader) {
        return switch (reader.role()) {
            case SCANNER -> new Client(Role.WATCHER, reader.index());
            case COMMITTED_SCANNER -> new Client(Role.COMMITTED_WATCHER, reader.index());
            default -> reader;
        };
    }

    void assertBroken(Rule rule, String naming) throws IOException {
        assertThat(check().violations())
                .filteredOn(violation -> violation.rule().equals(rule.toString()))
                .flatExtracting(Violation::examples)
                .anySatisfy(example -> assertThat(example).contains(naming));
    }

    void assertPasses() throws IOException {
        assertThat(check().violations()).isEmpty();
    }

    /** Changes what a transaction's producer was told. */
    void retell(Ended told) {
        events.replaceAll(
                event -> event instanceof Ended end && end.transaction() == told.transaction() ? told : event);
    }

    Verdict check() throws IOException {
        Timeline timeline = new Timeline(
                0,
                endUs,
                Stream.concat(
                                Stream.of(new Flip(
                                        step,
                                        Site.WEST,
                                        us(40),
                                        orderedUs,
                                        us(45),
                                        cuts,
                                        aborted,
                                        dropped,
                                        lossless,
                                        lossAccepted)),
                                laterFlips.stream())
                        .toList(),
                step == Step.SWITCHOVER ? List.of() : List.of(new Rejoin(Site.EAST, us(60), us(65), suffixes, undone)),
                faults,
                List.of(),
                Map.of(),
                besides);
        return Checker.check(layout, timeline, this, logs);
    }

    @Override
    public List<Event> general() {
        return of(Event.NO_PARTITION);
    }

    @Override
    public void forEachPartition(int partitions, BiConsumer<Integer, List<Event>> action) {
        IntStream.range(0, partitions).forEach(partition -> action.accept(partition, of(partition)));
    }

    private List<Event> of(int partition) {
        return events.stream().filter(event -> event.partition() == partition).toList();
    }
}
