package io.twinlog.cli;

import io.twinlog.core.link.NameFilter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say which names a link or a migration takes. Each replaces its list, and an empty value empties it. */
class NameOptions {
    @Option(
            names = {"--topics", "--include"},
            paramLabel = "REGEX",
            description = "The topics to mirror. Repeatable, like the other patterns. All at first.")
    @Nullable
    List<String> topics;

    @Option(
            names = {"--exclude-topics", "--exclude"},
            paramLabel = "REGEX",
            description = "Topics to leave out.")
    @Nullable
    List<String> excludedTopics;

    @Option(names = "--groups", paramLabel = "REGEX", description = "The groups that move. All at first.")
    @Nullable
    List<String> groups;

    @Option(names = "--exclude-groups", paramLabel = "REGEX", description = "Groups to leave out.")
    @Nullable
    List<String> excludedGroups;

    @Option(
            names = "--principals",
            paramLabel = "REGEX",
            description = "Whose ACLs, quotas and SCRAM credentials cross over. All at first.")
    @Nullable
    List<String> principals;

    @Option(names = "--exclude-principals", paramLabel = "REGEX", description = "Principals to leave out.")
    @Nullable
    List<String> excludedPrincipals;

    NameFilter topics(NameFilter now) {
        return changed(now, topics, excludedTopics);
    }

    NameFilter groups(NameFilter now) {
        return changed(now, groups, excludedGroups);
    }

    NameFilter principals(NameFilter now) {
        return changed(now, principals, excludedPrincipals);
    }

    private static NameFilter changed(NameFilter now, @Nullable List<String> include, @Nullable List<String> exclude) {
        return new NameFilter(changed(now.include(), include), changed(now.exclude(), exclude));
    }

    static List<String> changed(List<String> now, @Nullable List<String> given) {
        return given == null
                ? now
                : given.stream().filter(value -> !value.isEmpty()).toList();
    }
}
