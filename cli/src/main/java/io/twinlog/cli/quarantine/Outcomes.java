package io.twinlog.cli.quarantine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Holds what was found in one partition's transactions, until their markers are read. */
final class Outcomes<T> {
    private final Map<Long, List<T>> open = new HashMap<>();
    private final BiConsumer<T, Boolean> ended;

    /** @param ended takes each find, and whether it took effect */
    Outcomes(BiConsumer<T, Boolean> ended) {
        this.ended = ended;
    }

    /** @param find null for a record of no interest */
    void read(RecordBatch batch, Function<Record, @Nullable T> find) {
        for (Record record : batch) {
            if (batch.isControlBatch()) {
                boolean committed = ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT;
                Objects.requireNonNullElse(open.remove(batch.producerId()), List.<T>of())
                        .forEach(found -> ended.accept(found, committed));
                continue;
            }
            T found = find.apply(record);
            if (found != null && batch.isTransactional()) {
                open.computeIfAbsent(batch.producerId(), first -> new ArrayList<>())
                        .add(found);
            } else if (found != null) {
                ended.accept(found, true);
            }
        }
    }

    Stream<T> undecided() {
        return open.values().stream().flatMap(List::stream);
    }
}
