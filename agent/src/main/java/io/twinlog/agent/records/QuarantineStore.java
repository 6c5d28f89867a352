package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.call.CallServer;
import io.twinlog.agent.call.Caller;
import io.twinlog.agent.log.UndoneCommits;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Listing;
import io.twinlog.core.call.Quarantined.Piece;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Packet;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Keeps dropped batches as pieces in a replicated topic. A range exists once its index entry does, which is written last. */
final class QuarantineStore implements Quarantine {
    static final String INDEX = "quarantine/";
    static final String READS = "reads/";
    static final String PURGED = "purged/";

    private static final int TOMBSTONES_PER_BATCH = 1000;

    private final Broker broker;
    private final OwnTopic pieces;
    private final Journal index;
    private final Leftovers leftovers;
    private final ProducerNotes producers;
    private final Verdicts verdicts;
    private final SurvivingCommits survivors;
    private final QuarantineEvents events;
    private final JournalSection<Saved> ranges;
    final HeldRanges held;

    /** The saves that have failed or are under way, by their range's ID and the partition's leader epoch. */
    private final Map<String, Attempt> attempts = new ConcurrentHashMap<>();

    private final Semaphore memory = new Semaphore(Attempt.MEMORY_BYTES, true);

    QuarantineStore(
            Broker broker,
            OwnTopic pieces,
            Journal index,
            Leftovers leftovers,
            ProducerNotes producers,
            Verdicts verdicts) {
        this.verdicts = verdicts;
        survivors = new SurvivingCommits(broker, verdicts);
        this.producers = producers;
        events = new QuarantineEvents(broker);
        this.leftovers = leftovers;
        this.broker = broker;
        this.pieces = pieces;
        this.index = index;
        ranges = index.section(INDEX, Saved.class);
        held = new HeldRanges(broker, index, id -> ranges.get(id).isPresent(), this::store);
        CallServer calls = broker.calls();
        calls.serve(Quarantined.ListQuarantine.class, Access.READ, (call, caller) -> {
            held.awaitStored();
            return new Listing(all(saved ->
                    (call.link() == null || saved.link().equals(call.link())) && (call.partial() || !saved.partial())));
        });
        calls.serve(Quarantined.LocatePieces.class, Access.READ, (call, caller) -> locate(caller));
        calls.serve(Quarantined.ReadQuarantine.class, Access.READ, this::read);
        calls.serve(
                Quarantined.ListReads.class,
                Access.READ,
                (call, caller) -> new Quarantined.AllReads(
                        index.values(READS, Quarantined.Reads.class),
                        producers.all(),
                        index.values(PURGED, Quarantined.Purged.class),
                        index.values(Testimonies.KEY, Quarantined.Testimony.class)));
        calls.serve(Quarantined.PurgeQuarantine.class, Access.OPERATE, this::purge);
        calls.serve(Quarantined.NoteReplay.class, Access.OPERATE, (call, caller) -> {
            String id = call.range().id();
            Saved saved =
                    ranges.get(id).orElseThrow(() -> new Refusal(id + " has been purged; list the quarantine again."));
            index.put(
                    INDEX + id,
                    saved.with(Objects.requireNonNull(call.range().replay()).over(saved.replay())));
            return Done.DONE;
        });
    }

    @Override
    public Suffix save(Link link, UnifiedLog log, long start, long end, List<AbortedTransaction> undone) {
        RangeEnd last = RangeEnd.of(log, end);
        TopicPartition source = log.topicPartition();
        Suffix range = new Suffix(source.topic(), source.partition(), start, end);
        TransactionParts parts = isOldWriters(link, log) ? parts(link, log, start, undone) : null;
        // A log that a save has left shorter ends in transactions whose outcome was in that range.
        if (start >= end && (parts == null || parts.isEmpty() || hasSaved(link, source))) {
            return range;
        }
        if (parts != null && start < end) {
            verdicts.noteIfBelowCut(link, LinkView.id(log), start);
        }
        UUID topicId = LinkView.id(log.topicId().orElseThrow());
        String id = id(topicId, range, start < end ? last.fingerprint(log) : String.valueOf(last.epoch()));
        if (parts == null && ranges.get(id).isEmpty() && held.hold(link, id, log, range)) {
            return range;
        }
        // Under another leader in between, the range may have been saved and purged, with this attempt's pieces.
        var partition = broker.view().image().topics().getPartition(LinkView.kafkaId(topicId), source.partition());
        String attemptKey = id + "/" + (partition == null ? -1 : partition.leaderEpoch);
        // Saving it anew would forget what has been replayed, and leave pieces that no purge finds.
        Optional<Saved> earlier = ranges.get(id);
        if (earlier.isEmpty()) {
            Attempt attempt = attempts.computeIfAbsent(
                    attemptKey,
                    absent -> new Attempt(
                            id, pieces, memory, Math.floorMod(source.hashCode(), pieces.partitions()), start));
            attempt.copy(log, end);
            Saved copied = new Saved(
                    id,
                    link.name(),
                    Saved.generationOf(link),
                    System.currentTimeMillis(),
                    topicId,
                    range,
                    attempt.records,
                    attempt.bytes,
                    attempt.storePartition,
                    attempt.offsets,
                    null,
                    parts == null ? null : parts.save(id, end, pieces, attempt.storePartition));
            // Another leader may have saved it meanwhile, and this replica have fetched other records in its place.
            earlier = ranges.get(id);
            if (earlier.isEmpty()) {
                if (!last.standsIn(log)) {
                    attempts.remove(attemptKey);
                    throw new NoAnswer(source + " was truncated while it was saved");
                }
                enter(copied);
            }
        }
        earlier.filter(saved -> !saved.equals(saved.droppedIn(link)))
                .ifPresent(saved -> index.put(INDEX + id, saved.droppedIn(link)));
        attempts.remove(attemptKey);
        return range;
    }

    /** Another broker may have saved the range meanwhile, and it may have been replayed or purged. */
    private void enter(Saved own) {
        ranges.putFirst(own.id(), own)
                .filter(stands -> !stands.pieces().stream()
                        .findFirst()
                        .equals(own.pieces().stream().findFirst()))
                .ifPresent(other -> removePieces(own));
    }

    /** Blocks. Returns the range's ID. */
    String save(Link link, DroppedTails.Tail tail) {
        byte[] batches = tail.batches();
        String id = id(tail.topicId(), tail.range(), "tail/" + Arrays.hashCode(batches));
        if (ranges.get(id).isPresent()) {
            return id;
        }
        int storePartition = Math.floorMod(id.hashCode(), pieces.partitions());
        String key = UUID.randomUUID().toString();
        List<Long> offsets = new ArrayList<>();
        for (int at = 0; at < batches.length; at += Attempt.PIECE_BYTES) {
            byte[] part = Arrays.copyOfRange(batches, at, Math.min(batches.length, at + Attempt.PIECE_BYTES));
            byte[] value = Packet.write(new Piece(id, tail.range().topic(), part));
            offsets.add(pieces.append(storePartition, new LogCalls.Entry(key + "/" + offsets.size(), value)));
        }
        enter(new Saved(
                id,
                link.name(),
                link.generation(),
                System.currentTimeMillis(),
                tail.topicId(),
                tail.range(),
                tail.records(),
                batches.length,
                storePartition,
                offsets,
                null,
                Quarantined.Transactions.OF_A_TAIL));
        return id;
    }

    /** Blocks. The range itself is empty, and lies at the cut. */
    void saveAborted(Link link, UUID topicId, Suffix cut, TransactionParts parts, boolean partial) {
        String id = id(topicId, cut, "aborted/" + link.generation()) + (partial ? Saved.PARTIAL : "");
        if (ranges.get(id).isPresent()) {
            return;
        }
        int storePartition = Math.floorMod(id.hashCode(), pieces.partitions());
        Quarantined.Transactions saved = parts.save(id, cut.suffixEnd(), pieces, storePartition);
        long now = System.currentTimeMillis();
        enter(new Saved(
                id, link.name(), link.generation(), now, topicId, cut, 0, 0, storePartition, List.of(), null, saved));
    }

    private void store(HeldRanges.Held range, HeldFiles.Contents contents) {
        Suffix suffix = range.range();
        int storePartition = Math.floorMod(range.id().hashCode(), pieces.partitions());
        Attempt attempt = attempts.computeIfAbsent(
                range.key().toString(),
                absent -> new Attempt(range.id(), pieces, memory, storePartition, suffix.suffixStart()));
        attempt.copy(suffix.topic(), contents);

        enter(new Saved(
                range.id(),
                range.link(),
                range.generation(),
                System.currentTimeMillis(),
                range.topicId(),
                suffix,
                attempt.records,
                attempt.bytes,
                storePartition,
                attempt.offsets,
                null,
                null));
        attempts.remove(range.key().toString());
    }

    @Override
    public List<AbortedTransaction> undoneCommits(Link link, int generation, UnifiedLog log, long offset) {
        List<AbortedTransaction> undone = UndoneCommits.of(log, offset);
        if (undone.isEmpty() || !(generation > link.generation() || isOldWriters(link, log))) {
            return undone;
        }
        if (verdicts.of(link, generation).lossless()
                && !verdicts.isBelowCut(link, generation, LinkView.id(log), offset)) {
            return List.of();
        }
        Set<Long> ended = survivors.ended(link, generation, log, offset);
        return undone.stream().filter(one -> !ended.contains(one.producerId())).toList();
    }

    @Override
    public void noteLostCut(Link link) {
        verdicts.noteLostCut(link);
    }

    @Override
    public boolean mayHoldLostCommit(Link link, UnifiedLog log) {
        return isOldWriters(link, log) && TransactionParts.endsInTransaction(log);
    }

    private TransactionParts parts(Link link, UnifiedLog log, long start, List<AbortedTransaction> undone) {
        if (!TransactionParts.endsInTransaction(log)) {
            return new TransactionParts(log, start, undone, Map.of(), verdicts.of(link), Set.of());
        }
        return new TransactionParts(
                log,
                start,
                undone,
                producers.committedEpochs(link),
                verdicts.withOutcomes(link),
                survivors.ended(link, link.generation(), log, start));
    }

    private boolean isOldWriters(Link link, UnifiedLog log) {
        return producers.applies(link)
                && EpochBands.bandOf(log.leaderEpochCache()
                                .epochForOffset(log.logEndOffset() - 1)
                                .orElse(0))
                        < link.generation();
    }

    private boolean hasSaved(Link link, TopicPartition partition) {
        return saved(link.name(), link.generation()).stream()
                .anyMatch(
                        range -> range.topic().equals(partition.topic()) && range.partition() == partition.partition());
    }

    /** The same for the same records, whichever replica saves them. */
    private static String id(UUID topicId, Suffix range, String ending) {
        CRC32C hash = new CRC32C();
        hash.update((topicId + "/" + range.suffixEnd() + "/" + ending).getBytes(StandardCharsets.UTF_8));
        return String.format(
                Locale.ROOT, "%s-%d@%d.%08x", range.topic(), range.partition(), range.suffixStart(), hash.getValue());
    }

    @Override
    public List<Suffix> saved(String link, int generation) {
        // In this order, since a range that is stored in between is then in both.
        List<Suffix> onTheirWay = held.all().stream()
                .filter(range -> range.link().equals(link) && range.generation() == generation)
                .map(HeldRanges.Held::range)
                .toList();
        return Stream.concat(
                        all(saved -> saved.link().equals(link)
                                        && saved.generation() == generation
                                        && !Quarantined.Transactions.OF_A_TAIL.equals(saved.transactions()))
                                .stream()
                                .map(Saved::range),
                        onTheirWay.stream())
                .distinct()
                .filter(range -> range.suffixStart() < range.suffixEnd())
                .toList();
    }

    @Override
    public void noteReads(String name, Quarantined.Reads reads) {
        index.put(READS + reads.link() + "/" + reads.generation() + "/" + name, reads);
    }

    /** Release 0.5.0 could save the tail of a shadow, which no client wrote. */
    private List<Saved> all(Predicate<Saved> wanted) {
        return ranges.values().stream()
                .filter(saved -> !Internal.isTwinlogs(saved.range().topic()))
                .filter(wanted)
                .toList();
    }

    private Quarantined.PieceLeaders locate(Caller caller) {
        RequestContext context = caller.context();
        return new Quarantined.PieceLeaders(context == null ? Map.of() : pieces.leaders(context.listenerName.value()));
    }

    private Piece read(Quarantined.ReadQuarantine call, Caller caller) {
        Record record = stored(call.storePartition(), call.piece())
                .orElseThrow(() -> new Refusal("That part of the quarantine has been purged; list it again."));
        Piece piece = piece(record);
        RequestContext context = caller.context();
        if (context == null
                || !broker.requests()
                        .apis()
                        .authHelper()
                        .authorize(context, AclOperation.READ, ResourceType.TOPIC, piece.topic())) {
            throw new Refusal(
                    caller.principal() + " may not read these quarantined records; grant it READ on their topic.");
        }
        return piece;
    }

    private static Piece piece(Record stored) {
        return Packet.read(Utils.toArray(stored.value()), Piece.class);
    }

    private Optional<Record> stored(int partition, long offset) {
        var call = new LogCalls.ReadLog(pieces.name(), partition, offset, -1, 0, true, null);
        LogCalls.LogBytes read = OwnTopic.retrying(() -> {
            Address leader = LogCalls.leaderOf(broker, pieces.name(), partition);
            // A call to itself would encode and decode the piece twice more.
            return leader.equals(new Address.Broker(broker.brokerId()))
                    ? Futures.await(broker.calls()
                            .runOwn(call, new Caller("Broker:" + broker.brokerId(), null))
                            .exceptionallyCompose(moved -> broker.network().call(leader, call, LogCalls.TIMEOUT)))
                    : broker.network().await(leader, call, LogCalls.TIMEOUT);
        });
        return Utils.toList(MemoryRecords.readableRecords(ByteBuffer.wrap(read.batches()))
                        .records())
                .stream()
                .filter(record -> record.offset() == offset && record.hasValue())
                .findFirst();
    }

    private Listing purge(Quarantined.PurgeQuarantine call, Caller caller) {
        List<Saved> doomed = all(saved -> call.ids().contains(saved.id()));
        for (Saved saved : doomed) {
            if (saved.replayUnfinished() && !call.evenUnfinished()) {
                throw new Refusal("The replay of " + saved.id() + " has not ended; repeat it before the purge.");
            }
        }
        events.purged(doomed, caller);
        for (Saved saved : doomed) {

            Quarantined.Transactions parts = saved.transactions();
            if (parts != null && !parts.committers().isEmpty()) {
                index.put(
                        PURGED + saved.id(),
                        new Quarantined.Purged(saved.link(), saved.generation(), parts.committers()));
            }
            index.remove(INDEX + saved.id());
            leftovers.purged(saved);
            removePieces(saved);
        }
        return new Listing(doomed);
    }

    private void removePieces(Saved saved) {
        saved.pieces().stream()
                .findFirst()
                .flatMap(first -> stored(saved.storePartition(), first))
                // A power failure under an earlier release may have given the offset to another range.
                .filter(record -> piece(record).savedId().equals(saved.id()))
                .map(record -> Utils.utf8(record.key()).split("/", 2)[0])
                .ifPresent(key -> removePieces(saved, key, saved.pieces().size()));
        Quarantined.Transactions parts = saved.transactions();
        if (parts != null) {
            removePieces(saved, parts.key(), parts.pieces().size());
        }
    }

    private void removePieces(Saved saved, String key, int count) {
        for (int from = 0; from < count; from += TOMBSTONES_PER_BATCH) {
            pieces.append(
                    saved.storePartition(),
                    IntStream.range(from, Math.min(from + TOMBSTONES_PER_BATCH, count))
                            .mapToObj(piece -> new LogCalls.Entry(key + "/" + piece, null))
                            .toList());
        }
    }
}
