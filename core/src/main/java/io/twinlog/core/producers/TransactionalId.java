package io.twinlog.core.producers;

import io.twinlog.core.sync.ProducerIdRanges;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator holds for one transactional ID.
 *
 * @param epochPerTransaction whether each transaction's end raises the producer epoch (transaction version 2)
 * @param mark null while the ID is in use on the cluster that holds this entry
 */
public record TransactionalId(
        long producerId,
        long previousProducerId,
        short producerEpoch,
        State state,
        boolean epochPerTransaction,
        @Nullable Marking mark) {

    /** No client ever holds this epoch, so Kafka itself refuses all of them, and issues a new producer ID next. */
    public static final short CLOSED_EPOCH = Short.MAX_VALUE;

    private static final short LAST_CLIENT_EPOCH = CLOSED_EPOCH - 1;
    /** From here on, the records lost at a failover may have used up the epochs, and changed the producer ID. */
    private static final short NEARLY_USED_UP = 24_576;

    public enum State {
        EMPTY,
        OPEN,
        ENDING,
        COMMITTED,
        ABORTED
    }

    /** What a producer from before the flip is told. */
    public enum Standing {
        /** A later instance had taken over. */
        FENCED,
        /** Its last transaction committed and survived the cut. */
        COMMITTED,
        /** Its last transaction committed, and may or may not have survived. */
        DOUBTFUL,
        /** It may have begun something that is gone, so it must abort and take a new producer ID. */
        MUST_ABORT
    }

    /**
     * This entry of the old writer, as the promoted cluster holds it.
     *
     * @param exact whether the producer can have done nothing more than this entry shows, and may keep its ID
     * @param survived whether the cut kept everything up to this entry
     */
    public TransactionalId carried(boolean exact, boolean survived) {
        if (mark != null && mark.interruption() != null) {
            Interruption earlier = mark.interruption();
            return closed(new Interruption(
                    earlier.liveFrom(),
                    earlier.committed(),
                    earlier.anyProducer() || !exact,
                    earlier.doubtful(),
                    earlier.resumable() && exact));
        }
        if (exact && survived && isIdle()) {
            return with(new Marking(Marking.CARRIED, null));
        }
        return closed(new Interruption(
                liveFrom(), state == State.COMMITTED && survived, !exact && producerEpoch >= NEARLY_USED_UP));
    }

    /**
     * This open transaction as a lossless failover aborts it. The mark then has its producer abort too. Under version 1 the
     * markers keep the epoch, since the answer to that abort cannot give it another.
     */
    public TransactionalId interrupted() {
        Marking owed = new Marking(
                Marking.CARRIED, new Interruption(producerEpoch, false, false, false, !epochPerTransaction));
        short epoch = (short) (producerEpoch + (epochPerTransaction ? 1 : 0));
        return new TransactionalId(producerId, previousProducerId, epoch, State.ENDING, epochPerTransaction, owed);
    }

    /** As {@link #carried}, where it is not known whether the cut kept this entry. A repeated commit gets no outcome. */
    TransactionalId doubted(boolean exact) {
        Interruption known = interruption();
        if (known != null) {
            return closed(new Interruption(known.liveFrom(), false, known.anyProducer() || !exact, claimsCommit()));
        }
        if (state != State.COMMITTED) {
            return carried(exact, true);
        }
        if (exact) {
            return new TransactionalId(
                            producerId, previousProducerId, producerEpoch, State.EMPTY, epochPerTransaction, null)
                    .carried(true, true);
        }
        return closed(new Interruption(liveFrom(), false, producerEpoch >= NEARLY_USED_UP, true));
    }

    boolean isLevelWith(TransactionalId other) {
        return producerId == other.producerId && liveFrom() == other.liveFrom();
    }

    /** Whether a repeat of the last transaction's commit may be due a success. */
    boolean claimsCommit() {
        Interruption known = interruption();
        return known == null ? state == State.COMMITTED : known.committed() || known.doubtful();
    }

    /** This interrupted entry, open or not to producer IDs that it does not know. */
    TransactionalId admittingAny(boolean any) {
        Interruption known = Objects.requireNonNull(interruption());
        return closed(new Interruption(
                known.liveFrom(), known.committed(), any, known.doubtful(), known.resumable() && !any));
    }

    /** The lowest epoch that the live instance can hold. */
    private short liveFrom() {
        Interruption interruption = interruption();
        if (interruption != null) {
            return interruption.liveFrom();
        }
        boolean ended = state != State.EMPTY && state != State.OPEN;
        return (short) (ended && epochPerTransaction ? producerEpoch - 1 : producerEpoch);
    }

    /** Whether this entry is certain to be later than another of the same transactional ID. */
    public boolean isAheadOf(TransactionalId other) {
        return producerId == other.producerId ? liveFrom() > other.liveFrom() : previousProducerId == other.producerId;
    }

    /**
     * As {@link #carried}, for a producer whose transaction the cut has aborted, whatever this entry shows. Under one
     * epoch, the aborted transaction came after any that survived, and a commit can only be meant for it.
     */
    public TransactionalId abortedByCut(boolean exact, boolean survived) {
        TransactionalId carried = carried(exact && !isIdle(), survived);
        return epochPerTransaction ? carried : carried.withoutOutcome();
    }

    /** This entry of this cluster's own, whose last commit may have been cut off. */
    public TransactionalId unconfirmed() {
        return carried(false, false).withoutOutcome();
    }

    /** This idle entry, closed to every producer that holds its ID. The next instance gets a new one. */
    public TransactionalId fenced() {
        return closed(new Interruption(CLOSED_EPOCH, false, false));
    }

    private TransactionalId withoutOutcome() {
        Interruption known = Objects.requireNonNull(interruption());
        return closed(new Interruption(known.liveFrom(), false, known.anyProducer()));
    }

    /** This entry, set aside by a cluster that has stopped writing the link. */
    public TransactionalId retired(int linkTag) {
        Marking kept = carried(true, true).mark;
        Interruption interruption = kept == null ? null : kept.interruption();
        return (interruption == null ? this : closed(interruption)).with(new Marking(linkTag, interruption));
    }

    /**
     * Whether a standby that joins again after a change of its link, and so has written none of it since, leaves this as it is.
     *
     * @param shared whether it writes another link
     */
    public boolean outlastsAlter(boolean shared) {
        return isIdle() && (mark != null || shared);
    }

    /** Only to its own producer ID, or a client could end another's transactions. */
    public boolean canRestore(long clientId, short clientEpoch) {
        return interruption() != null && clientId == producerId && clientEpoch >= 0 && clientEpoch < LAST_CLIENT_EPOCH;
    }

    /** Whether this client's abort leaves nothing of the flip, so that Kafka can judge whatever it does next. */
    public boolean resumesAtAbort(long clientId, short clientEpoch) {
        Interruption known = interruption();
        return known != null
                && known.resumable()
                && clientEpoch == known.liveFrom()
                && canRestore(clientId, clientEpoch);
    }

    /** This interrupted entry, given back to a producer that has aborted and goes on as it was. */
    public TransactionalId restored(short clientEpoch) {
        return new TransactionalId(producerId, previousProducerId, clientEpoch, State.ABORTED, false, null);
    }

    /**
     * Whether the other cluster must have started this client after all that was carried over. A start raises the epoch, or
     * replaces a producer ID from before the link.
     */
    public boolean missesStartOf(long clientId, short clientEpoch, String otherClusterId) {
        if (!isCarried() || interruption() != null) {
            return false;
        }
        return clientId == producerId
                ? clientEpoch > producerEpoch && clientEpoch <= LAST_CLIENT_EPOCH
                : ProducerIdRanges.isShared(producerId)
                        && ProducerIdRanges.rangeOf(clientId)
                                == ProducerIdRanges.rangeOf(ProducerIdRanges.first(otherClusterId));
    }

    /** This entry once such a client has come: it must abort, and every earlier instance is fenced. */
    public TransactionalId startedBy(long clientId, short clientEpoch) {
        boolean renumbered = clientId != producerId;
        return closed(new Interruption(renumbered ? CLOSED_EPOCH : clientEpoch, false, renumbered));
    }

    boolean isCarried() {
        return mark != null && mark.retiredBy() == Marking.CARRIED;
    }

    public boolean isIdle() {
        return state != State.OPEN && state != State.ENDING;
    }

    public @Nullable Interruption interruption() {
        return mark == null ? null : mark.interruption();
    }

    public boolean knows(long clientId) {
        return clientId == producerId || clientId == previousProducerId;
    }

    /** Judges a producer that turns up at an interrupted entry. */
    public Standing standing(long clientId, short clientEpoch) {
        Interruption interruption = interruption();
        if (interruption == null) {
            throw new IllegalStateException("Kafka judges the producers of an ID that was not interrupted");
        }
        if (!knows(clientId)) {
            return interruption.anyProducer() ? Standing.MUST_ABORT : Standing.FENCED;
        }
        // The epoch before the first one of a producer ID is the last one of the previous ID.
        int epoch = clientId != producerId ? clientEpoch - LAST_CLIENT_EPOCH - 1 : clientEpoch;
        if (epoch < interruption.liveFrom()) {
            return Standing.FENCED;
        }
        if (epoch > interruption.liveFrom() || !(interruption.committed() || interruption.doubtful())) {
            return Standing.MUST_ABORT;
        }
        return interruption.committed() ? Standing.COMMITTED : Standing.DOUBTFUL;
    }

    private TransactionalId closed(Interruption interruption) {
        return new TransactionalId(
                producerId,
                previousProducerId,
                CLOSED_EPOCH,
                State.EMPTY,
                epochPerTransaction,
                new Marking(Marking.CARRIED, interruption));
    }

    private TransactionalId with(Marking newMark) {
        return new TransactionalId(producerId, previousProducerId, producerEpoch, state, epochPerTransaction, newMark);
    }
}
