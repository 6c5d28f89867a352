package io.twinlog.cli;

import static io.twinlog.cli.LinkEntry.ADDRESS;
import static io.twinlog.cli.LinkEntry.NAME;
import static io.twinlog.cli.LinkEntry.WITNESS;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.LinkChecks.Preview;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.sync.LinkRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;

/** What makes one link match its entry in a file: a {@code link create} or {@code link alter}, with that command's checks. */
final class LinkPlan {
    final List<String> changes = new ArrayList<>();

    /** What this cluster cannot change. */
    final List<String> notes = new ArrayList<>();

    private final Remote cluster;
    private final LinkEntry wanted;
    private final String here;
    private final List<String> flags;
    private final List<String> gainedTopics = new ArrayList<>();
    private final Map<String, Object> settings = new HashMap<>();
    private Runnable order = () -> {};
    private boolean writes;

    /** @param common the flags that both commands take from the operator */
    LinkPlan(Remote cluster, LinkEntry wanted, List<String> common) {
        this.cluster = cluster;
        this.wanted = wanted;
        here = cluster.clusterId();
        flags = new ArrayList<>(common);
        flags.add("--link=" + wanted.link());
        flags.addAll(wanted.flags());
    }

    /** Changes nothing, and throws what the command would refuse. */
    void check(@Nullable LinkEntry now) {
        settings.putAll(now == null ? Map.of() : now.settings());
        settings.putAll(wanted.settings());
        try {
            if (now == null) {
                checkCreation();
            } else {
                checkAlteration(now);
            }
        } catch (ParameterException | TypeConversionException e) {
            throw unfit(e.getMessage() + "; correct it");
        }
    }

    /** After {@link #check} of both. The cluster has checked each only against the links as they are. */
    void checkApart(LinkPlan other) {
        List<String> topics = Stream.concat(gainedTopics.stream(), other.gainedTopics.stream())
                .toList();
        String shares = "it shares %s with link '" + other.wanted.link() + "'; leave them to one of the two";
        if (LinkRules.overlap(filter("topics"), other.filter("topics"), topics)) {
            throw unfit(shares.formatted("topics"));
        }
        if (LinkRules.overlap(filter("groups"), other.filter("groups"), List.of())) {
            throw unfit(shares.formatted("groups"));
        }
        // Whether links may share a listener at all, the cluster has said of the one that names its IDs.
        NameFilter ids = filter("transactional-ids");
        NameFilter theirs = other.filter("transactional-ids");
        boolean oneHasTheRest = ids.equals(NameFilter.ALL) != theirs.equals(NameFilter.ALL);
        if (!Collections.disjoint(list("follow-listener", ""), other.list("follow-listener", ""))
                && !oneHasTheRest
                && LinkRules.overlap(ids, theirs, List.of())) {
            throw unfit(shares.formatted("listeners"));
        }
    }

    private NameFilter filter(String flag) {
        return new NameFilter(list(flag, ".*"), list("exclude-" + flag, ""));
    }

    private List<String> list(String flag, String atFirst) {
        return LinkEntry.values(settings.getOrDefault(flag, atFirst)).stream()
                .filter(value -> !value.isEmpty())
                .toList();
    }

    void carryOut() {
        order.run();
    }

    /** For a plan without changes. An earlier run may have stored them on the writer, and failed before the standby heard. */
    void confirm() {
        if (writes) {
            order.run();
        }
    }

    private void checkCreation() {
        if (wanted.clusters().size() != 2
                || !wanted.clusters().containsKey(here)
                || !wanted.clusters().values().stream()
                        .allMatch(one -> one.containsKey(ADDRESS) && one.containsKey(WITNESS))) {
            throw unfit("it is new, so list two clusters, each with its id, %s and %s; this one's id is %s"
                    .formatted(ADDRESS, WITNESS, here));
        }
        Map<String, String> own = wanted.cluster(here);
        Map<String, String> other = wanted.cluster(otherOf(wanted));
        add("writer", own.get(ADDRESS));
        add("standby", other.get(ADDRESS));
        add("witness", own.get(WITNESS));
        add("standby-witness", other.get(WITNESS));
        add("name", own.get(NAME));
        add("standby-name", other.get(NAME));
        LinkCommands.Create create = Twinlog.parsed(new LinkCommands.Create(), flags);
        create.create(cluster, true).topics().forEach(topic -> gainedTopics.add(topic.name()));
        changes.add("create it with %d topics, and %s as its writer"
                .formatted(gainedTopics.size(), own.getOrDefault(NAME, cluster.name())));
        order = () -> create.create(cluster, false);
    }

    private void checkAlteration(LinkEntry now) {
        String there = otherOf(now);
        if (!now.clusters().keySet().containsAll(wanted.clusters().keySet())) {
            throw unfit("it joins the clusters %s and %s, and the file names another; correct the id"
                    .formatted(here, there));
        }
        if (differs(now, there, ADDRESS)) {
            add("peer", wanted.cluster(there).get(ADDRESS));
        }
        if (differs(now, here, ADDRESS)) {
            notes.add("the other cluster dials this one at %s; apply the file there too"
                    .formatted(now.cluster(here).get(ADDRESS)));
        }
        if (!now.cluster(there).containsKey(WITNESS)) {
            notes.add("the other cluster has not answered, so the addresses that it dials were not compared");
        }
        if (differs(now, here, WITNESS) || differs(now, there, WITNESS)) {
            add("witness", wanted.cluster(here).get(WITNESS));
            add(
                    "peer-witness",
                    wanted.cluster(there)
                            .getOrDefault(WITNESS, now.cluster(there).get(WITNESS)));
        }
        // The cluster's preview has only what its own side of the link stores.
        noteIfChanged(now, there, WITNESS);
        noteIfChanged(now, here, NAME);
        noteIfChanged(now, there, NAME);
        if (differs(now, here, NAME) || differs(now, there, NAME)) {
            add("name", wanted.cluster(here).get(NAME));
            add("peer-name", wanted.cluster(there).get(NAME));
        }
        AlterCommand alter = Twinlog.parsed(new AlterCommand(), flags);
        AlterCommand.Checked checked = alter.check(cluster, alter.options.link());
        alter.refuseInUse(checked);
        describe(checked.preview());
        order = () -> alter.carryOut(cluster, checked);
        writes = checked.before().link().phase() == Phase.WRITING
                && checked.before().link().state().change() == null;
    }

    private void describe(Preview preview) {
        gainedTopics.addAll(preview.addedTopics());
        preview.changes().forEach(change -> changes.add("change " + change));
        preview.addedTopics().forEach(topic -> changes.add("add topic " + topic));
        preview.droppedTopics().forEach(topic -> changes.add("stop mirroring topic " + topic));
        if (preview.discarded() != null) {
            changes.add("move to the standby's quarantine: " + preview.discarded());
        }
    }

    private String otherOf(LinkEntry entry) {
        return entry.clusters().keySet().stream()
                .filter(id -> !id.equals(here))
                .findFirst()
                .orElseThrow();
    }

    /** A missing name is none, but a missing address is only unknown. */
    private boolean differs(LinkEntry now, String id, String key) {
        String next = wanted.cluster(id).get(key);
        String before = now.cluster(id).get(key);
        return next != null
                && (before != null || key.equals(NAME))
                && !Objects.equals(
                        before,
                        key.equals(ADDRESS)
                                ? String.join(",", Addresses.parse(next).list())
                                : next);
    }

    private void noteIfChanged(LinkEntry now, String id, String key) {
        if (differs(now, id, key)) {
            changes.add("change the %s of cluster %s to %s"
                    .formatted(key, cluster.nameOf(id), wanted.cluster(id).get(key)));
        }
    }

    private void add(String flag, @Nullable String value) {
        if (value != null) {
            flags.add("--" + flag + "=" + value);
        }
    }

    private Refusal unfit(String why) {
        return new Refusal(
                ErrorCode.BAD_FILE, "The file's link '%s' cannot be applied: %s.".formatted(wanted.link(), why));
    }
}
