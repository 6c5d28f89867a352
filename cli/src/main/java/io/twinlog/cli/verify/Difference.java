package io.twinlog.cli.verify;

import org.jspecify.annotations.Nullable;

/**
 * The first place where two copies of a partition disagree.
 *
 * @param offset null if the difference is not about one offset
 */
public record Difference(
        String topic, int partition, @Nullable Long offset, String reason) {}
