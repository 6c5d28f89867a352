package io.twinlog.lab.drill.record;

import java.util.List;
import java.util.function.BiConsumer;

/** The merged events of every process of a drill. One client's events keep their order. */
public interface Recording {
    /** The events that concern no partition. */
    List<Event> general();

    /** Hands over each partition's events, from several threads. */
    void forEachPartition(int partitions, BiConsumer<Integer, List<Event>> action);
}
