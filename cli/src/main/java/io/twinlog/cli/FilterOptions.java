package io.twinlog.cli;

import io.twinlog.core.link.NameFilter;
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
            names = "--transactional-ids",
            paramLabel = "REGEX",
            description =
                    "The IDs that belong to this link, where a listener follows several. At first, all that no other link names.")
    @Nullable
    List<String> transactionalIds;

    @Option(
            names = "--discard-differences",
            description = "Link topics although the standby has records that the writer lacks. They go to quarantine.")
    boolean discardDifferences;

    @Nullable
    NameFilter transactionalIds() {
        return transactionalIds == null ? null : new NameFilter(changed(List.of(), transactionalIds), List.of());
    }

    List<String> followingListeners(List<String> now) {
        return changed(now, followingListeners);
    }
}
