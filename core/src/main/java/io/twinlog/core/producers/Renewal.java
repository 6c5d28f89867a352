package io.twinlog.core.producers;

/** The new identity that a producer from before a flip was given for its old one. */
public record Renewal(long oldId, short oldEpoch, long newId, short newEpoch) {
    /** Whether the same producer asks again, since the answer was lost on its way. */
    public boolean isRepeatedBy(long clientId, short clientEpoch, TransactionalId now) {
        return clientId == oldId
                && clientEpoch == oldEpoch
                && now.producerId() == newId
                && now.producerEpoch() == newEpoch
                && now.state() == TransactionalId.State.EMPTY;
    }

    /** Whether the renewed producer was a zombie: the client had taken its ID over, in records that a failover lost. */
    public boolean isOutrankedBy(long clientId, short clientEpoch, TransactionalId now) {
        return clientId == oldId && clientEpoch > oldEpoch && now.producerId() == newId;
    }
}
