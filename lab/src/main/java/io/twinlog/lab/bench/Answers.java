package io.twinlog.lab.bench;

import io.twinlog.lab.bench.Site.Digest;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.apache.kafka.common.TopicPartition;

/** What producers were told, summed so that the order of the answers does not matter. */
final class Answers {
    private final LongAdder records = new LongAdder();
    private final LongAdder places = new LongAdder();

    /** A hash of where a record is. Its number gives its partition. */
    static long place(long number, long offset) {
        return new SplittableRandom(number << 32 ^ offset).nextLong();
    }

    void add(long number, long offset) {
        records.increment();
        places.add(place(number, offset));
    }

    /** Whether the clusters have the same records, each at the offset that its answer named, and no others. */
    boolean areKeptBy(List<Site> sites) {
        Set<Map<TopicPartition, Digest>> read = ConcurrentHashMap.newKeySet();
        Threads.each(sites, site -> read.add(site.digests()));
        Collection<Digest> logs = read.iterator().next().values();
        return read.size() == 1
                && logs.stream().mapToLong(Digest::records).sum() == records.sum()
                && logs.stream().mapToLong(Digest::places).sum() == places.sum();
    }

    void forget() {
        records.reset();
        places.reset();
    }
}
