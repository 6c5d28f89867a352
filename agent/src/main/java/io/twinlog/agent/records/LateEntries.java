package io.twinlog.agent.records;

import io.twinlog.agent.log.Batches;
import io.twinlog.agent.records.LogCalls.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Keeps an entry that was held up on its way from replacing what others have written under its key meanwhile. */
final class LateEntries {
    /** It takes the entry's offset, since senders count on one for each. */
    private static final Entry VOID = new Entry("void", null);

    private LateEntries() {}

    static List<Entry> voided(List<Entry> entries, Supplier<UnifiedLog> log) {
        Map<String, Long> written = new HashMap<>();
        entries.stream()
                .flatMap(entry -> Stream.ofNullable(entry.unlessWrittenFrom()))
                .min(Long::compare)
                .ifPresent(from -> Batches.scan(
                        log.get(),
                        from,
                        log.get().logEndOffset(),
                        batch -> batch.forEach(record -> written.put(Utils.utf8(record.key()), record.offset()))));
        List<Entry> kept = new ArrayList<>();
        for (Entry entry : entries) {
            Long from = entry.unlessWrittenFrom();
            kept.add(from != null && written.getOrDefault(entry.key(), -1L) >= from ? VOID : entry);
            written.put(kept.get(kept.size() - 1).key(), Long.MAX_VALUE);
        }
        return kept;
    }
}
