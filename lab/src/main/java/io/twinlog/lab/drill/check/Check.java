package io.twinlog.lab.drill.check;

/** A check sees each partition once, from any thread, and then concludes. */
interface Check {
    void examine(PartitionHistory partition);

    default void conclude() {}
}
