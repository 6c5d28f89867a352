package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.LinkChecks;
import io.twinlog.core.call.LinkChecks.Preview;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.AlterLink;
import io.twinlog.core.call.Operator.LinkInfo;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.SpecChanges;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "alter",
        description = "Change a running link. A pattern flag replaces its list, and '' empties it.",
        footer = {
            "  twinlog link alter --bootstrap-server east-1:9092 --exclude-topics 'scratch.*' --dry-run",
            "  twinlog link alter --bootstrap-server east-1:9092 --throttle 50MB"
        })
final class AlterCommand extends EachLinkCommand {
    private static final int NAMES = 8;

    @Mixin
    FilterOptions filters;

    @Option(names = "--peer", paramLabel = "HOST:PORT,...", description = "Where this cluster reaches the other.")
    @Nullable
    Addresses peer;

    @Option(names = "--witness", paramLabel = "URL", description = "Where this cluster reaches the witness.")
    @Nullable
    String witness;

    @Option(
            names = "--peer-witness",
            paramLabel = "URL",
            description = "Where the other cluster reaches the new witness, if not at --witness.")
    @Nullable
    String peerWitness;

    @Option(
            names = "--throttle",
            paramLabel = "BYTES",
            converter = Units.Bytes.class,
            description = "The most that each broker copies a second while catching up; 0 for no limit.")
    @Nullable
    Long throttle;

    @Mixin
    PolicyOptions policy;

    @Option(names = "--name", paramLabel = "NAME", description = "What prompts and reports call this cluster.")
    @Nullable
    String name;

    @Option(names = "--peer-name", paramLabel = "NAME", description = "What they call the other cluster.")
    @Nullable
    String peerName;

    @Option(names = "--dry-run", description = "Run every check, say what would change, and change nothing.")
    boolean dryRun;

    @Option(names = "--drop-in-use", description = "Drop topics or groups from the link although they are in use.")
    boolean dropInUse;

    record Checked(LinkInfo before, AlterLink alter, ClusterNames.NameClusters naming, Preview preview) {}

    @Override
    Result run(Remote cluster, @Nullable String link) {
        Checked checked = check(cluster, link);
        Preview preview = checked.preview();
        if (dryRun) {
            ObjectNode json = Json.TEXT.valueToTree(preview);
            WriteCost cost = cost(cluster, policy.apply(cluster, checked.before(), true));
            failIf(!preview.inUse().isEmpty() && !dropInUse);
            return new Result(
                    cost.addTo(json.put("dry_run", true)),
                    () -> cost.text() + text(checked.before().link().spec(), preview));
        }
        refuseInUse(checked);
        LinkInfo info = carryOut(cluster, checked);
        WriteCost cost = cost(cluster, info);
        return new Result(cost.addTo(LinkText.json(info, cluster)), () -> LinkText.of(info, cluster) + cost.text());
    }

    @Override
    void checkAllLinks() {
        if (Stream.of(
                        filters.topics,
                        filters.excludedTopics,
                        filters.groups,
                        filters.excludedGroups,
                        filters.principals,
                        filters.excludedPrincipals,
                        filters.followingListeners,
                        filters.transactionalIds)
                .anyMatch(Objects::nonNull)) {
            throw new Refusal("Patterns and listeners differ between links; give --link, or use 'twinlog link apply'.");
        }
    }

    Checked check(Remote cluster, @Nullable String link) {
        LinkInfo before = cluster.ask(new Operator.DescribeLink(link));
        LinkSpec now = before.link().spec();
        var naming = new ClusterNames.NameClusters(now.name(), name, peerName);
        policy.check(cluster, before.link());
        AlterLink alter = alteration(now);
        Preview found = cluster.ask(new LinkChecks.PreviewAlter(alter));
        List<String> changes = new ArrayList<>(found.changes());
        changes.addAll(SpecChanges.between(
                now, policy.apply(cluster, before, true).link().spec()));
        Preview preview =
                new Preview(changes, found.addedTopics(), found.droppedTopics(), found.inUse(), found.discarded());
        if (found.discarded() != null && !filters.discardDifferences) {
            throw LinkChecks.wouldDiscard(found.discarded());
        }
        return new Checked(before, alter, naming, preview);
    }

    void refuseInUse(Checked checked) {
        List<String> inUse = checked.preview().inUse();
        if (!inUse.isEmpty() && !dropInUse) {
            throw new Refusal(
                    ErrorCode.IN_USE,
                    "Nothing was changed, since link '%s' would drop what is in use: %s.%s If that is meant, add --drop-in-use."
                            .formatted(checked.alter().link(), Text.some(inUse, 3), commaHint(checked.alter())));
        }
    }

    LinkInfo carryOut(Remote cluster, Checked checked) {
        LinkInfo info = policy.apply(cluster, cluster.order(checked.alter()), false);
        if (name != null || peerName != null) {
            cluster.name(checked.naming());
        }
        return info;
    }

    private WriteCost cost(Remote cluster, LinkInfo info) {
        return policy.mode == null
                ? WriteCost.NONE
                : WriteCost.of(cluster, info.link().spec());
    }

    /** Principals and listeners are sent even if they are stored already, since the standby may not have heard. */
    private AlterLink alteration(LinkSpec now) {
        NameFilter principals = filters.principals(now.principals());
        List<String> listeners = filters.followingListeners(now.followingListeners());
        return new AlterLink(
                now.name(),
                ifChanged(now.topics(), filters.topics(now.topics())),
                ifChanged(now.groups(), filters.groups(now.groups())),
                filters.principals != null || filters.excludedPrincipals != null
                        ? principals
                        : ifChanged(now.principals(), principals),
                filters.followingListeners != null ? listeners : ifChanged(now.followingListeners(), listeners),
                peer == null ? null : peer.list(),
                witness,
                peerWitness == null ? witness : peerWitness,
                throttle,
                null,
                filters.transactionalIds());
    }

    private static String commaHint(AlterLink alter) {
        return Stream.of(alter.topics(), alter.groups())
                        .filter(Objects::nonNull)
                        .flatMap(filter -> filter.include().stream())
                        .anyMatch(pattern -> pattern.contains(","))
                ? " A comma does not separate patterns; repeat the flag, or write 'a|b'."
                : "";
    }

    private String text(LinkSpec link, Preview preview) {
        StringBuilder text = new StringBuilder("Dry run of link '%s': nothing was changed.\n".formatted(link.name()));
        preview.changes()
                .forEach(change -> text.append("  Would change ").append(change).append(".\n"));
        if (!preview.addedTopics().isEmpty()) {
            text.append("  Would add ")
                    .append(Text.some(preview.addedTopics(), NAMES))
                    .append(".\n");
        }
        if (!preview.droppedTopics().isEmpty()) {
            text.append("  Would drop ")
                    .append(Text.some(preview.droppedTopics(), NAMES))
                    .append(".\n");
        }
        if (preview.discarded() != null) {
            text.append("  Would move to the standby's quarantine: ")
                    .append(preview.discarded())
                    .append(".\n");
        }
        preview.inUse().stream()
                .limit(NAMES)
                .forEach(reason -> text.append("  IN USE: ").append(reason).append(".\n"));
        text.append(Text.more(preview.inUse().size() - NAMES));
        return text + (preview.inUse().isEmpty() || dropInUse ? "" : "It would be refused without --drop-in-use.");
    }

    private static <T> @Nullable T ifChanged(T now, T wanted) {
        return wanted.equals(now) ? null : wanted;
    }
}
