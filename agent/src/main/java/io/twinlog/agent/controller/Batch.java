package io.twinlog.agent.controller;

import io.twinlog.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.metadata.NoOpRecord;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** The records of one change to the metadata log. It holds no more than the controller can append without resigning. */
final class Batch {
    /** Kafka's limits are 10,000 records and 8 MiB. */
    static final int MAX_RECORDS = 8_000;

    private static final long MAX_BYTES = 6L << 20;

    private final List<ApiMessageAndVersion> records = new ArrayList<>();
    private long bytes;

    int room() {
        return MAX_RECORDS - records.size();
    }

    void add(ApiMessage record) {
        addAll(List.of(new ApiMessageAndVersion(record, (short) 0)));
    }

    void addAll(List<ApiMessageAndVersion> more) {
        if (!offer(more)) {
            throw new Refusal(
                    "The change does not fit one batch of the metadata log; split the link into smaller ones.");
        }
    }

    /** Adds all or none. Measuring a record also finds a string that is too long, before the append would. */
    boolean offer(List<ApiMessageAndVersion> more) {
        long size = bytes(more);
        if (more.size() > room() || bytes + size > MAX_BYTES) {
            return false;
        }
        bytes += size;
        records.addAll(more);
        return true;
    }

    /** For a client's request with its notes, which may have any number of records. */
    static void checkRequestFits(List<ApiMessageAndVersion> records) {
        if (bytes(records) > MAX_BYTES) {
            throw new PolicyViolationException(
                    "With Twinlog's notes, the request does not fit one batch of the metadata log; send it in parts.");
        }
    }

    private static long bytes(List<ApiMessageAndVersion> records) {
        return records.stream()
                .mapToLong(record -> record.message().size(new ObjectSerializationCache(), record.version()))
                .sum();
    }

    /** Never empty: only a committed record proves that the controller which answers had not been deposed. */
    List<ApiMessageAndVersion> records() {
        return records.isEmpty() ? List.of(new ApiMessageAndVersion(new NoOpRecord(), (short) 0)) : records;
    }
}
