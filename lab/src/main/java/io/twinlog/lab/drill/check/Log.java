package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A partition as one reader last saw it. A reader that goes back replaces what it had read. */
final class Log {
    private final List<Read> records = new ArrayList<>();

    Log(List<Read> reads) {
        for (Read read : reads) {
            while (!records.isEmpty() && records.get(records.size() - 1).offset() >= read.offset()) {
                records.remove(records.size() - 1);
            }
            records.add(read);
        }
    }

    List<Read> records() {
        return records;
    }

    /** The position in {@link #records} of the first record at or after an offset. */
    int indexFrom(long offset) {
        int low = 0;
        int high = records.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (records.get(middle).offset() < offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    Optional<Read> at(long offset) {
        int index = indexFrom(offset);
        return index < records.size() && records.get(index).offset() == offset
                ? Optional.of(records.get(index))
                : Optional.empty();
    }

    boolean holds(Read read) {
        return at(read.offset()).filter(read::sameRecord).isPresent();
    }

    boolean holds(Sent sent) {
        return at(sent.offset()).filter(read -> read.id() == sent.id()).isPresent();
    }

    String describe(long offset) {
        return at(offset)
                .map(read -> Client.describe(read.id()) + " (leader epoch " + read.leaderEpoch() + ")")
                .orElse("nothing");
    }
}
