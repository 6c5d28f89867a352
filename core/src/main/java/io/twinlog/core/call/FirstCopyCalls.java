package io.twinlog.core.call;

import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The calls by which a link is protected and flips without the topics whose first copy is unfinished. */
public interface FirstCopyCalls {
    /** From the command line to the standby: moves those topics into a new link of the same direction. */
    record LeaveFirstCopies(@Nullable String link, boolean dryRun) implements Call<Left> {}

    /** @param link the new one; null if there are no such topics */
    record Left(@Nullable String link, List<String> topics) {}

    /** To any broker of the writer: which of these topics show no transaction, so that none could be torn without them. */
    record FindPlainTopics(Set<UUID> topics) implements Call<Plain> {}

    record Plain(Set<UUID> topics) {}
}
