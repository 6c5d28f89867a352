package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.plan.Layout;
import java.util.List;
import java.util.stream.IntStream;

/** One of several processes that share a drill's clients. The first also runs the single ones. */
public record Shard(int index, int count) {
    public Shard {
        if (index < 0 || index >= count) {
            throw new Refusal("There is no shard %d of %d; number the shards from 0.".formatted(index, count));
        }
    }

    public static List<Shard> all(int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new Shard(index, count))
                .toList();
    }

    boolean owns(int item) {
        return item % count == index;
    }

    /** The pipeline's topics stay with the pipeline, so that they are read after it has stopped. */
    boolean ownsTopic(int topic) {
        return owns(topic <= Layout.OUTPUT_TOPIC ? 0 : topic);
    }
}
