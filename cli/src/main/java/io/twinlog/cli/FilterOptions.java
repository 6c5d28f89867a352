package io.twinlog.cli;

import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say what a link covers. */
final class FilterOptions extends NameOptions {
    @Option(
            names = "--follow-listener",
            paramLabel = "NAME",
            description = "A listener whose clients follow the writer by themselves. Repeatable.")
    @Nullable
    List<String> followingListeners;

    @Option(
            names = "--discard-differences",
            description = "Link topics although the standby has records that the writer lacks. They go to quarantine.")
    boolean discardDifferences;

    List<String> followingListeners(List<String> now) {
        return changed(now, followingListeners);
    }
}
