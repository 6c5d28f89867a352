package io.twinlog.core.move;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.ClosedListeners;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.sync.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an order to move names would change, and whom it would cut in two. It throws a {@link Refusal} for what cannot be. */
public final class Plan {
    private static final List<String> EVERYTHING = NameFilter.ALL.include();

    private final Link source;
    private final Link target;
    private final List<Link> others;
    private final Usage usage;
    private final Transfer transfer;
    private final List<Link> before;
    private final List<Link> after;

    /** @param target need not be among the links yet */
    public Plan(MoveNames order, Link source, Link target, List<Link> links, Usage usage, UUID id, String orderedBy) {
        this.source = source;
        this.target = target;
        this.usage = usage;
        others = links.stream()
                .filter(link ->
                        !link.name().equals(source.name()) && !link.name().equals(target.name()))
                .toList();
        checkSettings();
        boolean all = order.kind() == MoveNames.Kind.MERGE;
        var topics = regrouped("topic", Members::topics, all ? EVERYTHING : order.topics(), usage.topics());
        var groups = regrouped(
                "group",
                Members::groups,
                all ? EVERYTHING : order.groups(),
                usage.groups().keySet());
        var ids = regroupedIds(all ? EVERYTHING : order.transactionalIds());
        transfer = new Transfer(
                id,
                Transfer.Stage.DRAINING,
                Transfer.Side.of(source.spec(), new Members(topics.source, groups.source, ids.source)),
                Transfer.Side.of(target.spec(), new Members(topics.target, groups.target, ids.target)),
                namedIds(others),
                orderedBy);
        before = withBoth(source, target);
        after = withBoth(
                new Link(transfer.from().after().in(source.spec()), source.state()),
                new Link(transfer.to().after().in(target.spec()), target.state()));
        checkGroups();
    }

    private record Regrouped(NameFilter source, NameFilter target) {}

    public Transfer transfer() {
        return transfer;
    }

    public boolean changesNothing() {
        return transfer.from().before().equals(transfer.from().after())
                && transfer.to().before().equals(transfer.to().after());
    }

    private void checkSettings() {
        LinkSpec from = source.spec();
        LinkSpec to = target.spec();
        if (!from.peerClusterId().equals(to.peerClusterId())) {
            throw refusal("they lead to different clusters");
        }
        if (!ClosedListeners.following(from).equals(ClosedListeners.following(to))) {
            throw refusal("they are followed by different listeners; give both the same with 'twinlog link alter"
                    + " --follow-listener'");
        }
        if (!from.principals().isWithin(to.principals())) {
            throw refusal("link '" + to.name() + "' may lack some of the principals; add them with 'twinlog link"
                    + " alter --principals'");
        }
        if (isFollowed()
                && sharing(withBoth(source, target))
                        .noneMatch(link -> link.spec().takesOtherIds())) {
            throw refusal("no link of their listener has the transactional IDs that no pattern names; give them to"
                    + " one with \"twinlog link alter --transactional-ids '.*'\"");
        }
    }

    private Regrouped regrouped(
            String kind, Function<Members, NameFilter> part, List<String> given, Collection<String> known) {
        NameFilter from = part.apply(Members.of(source.spec()));
        NameFilter to = part.apply(Members.of(target.spec()));
        List<String> elsewhere = Stream.concat(others.stream(), Stream.of(target))
                .flatMap(link -> part.apply(Members.of(link.spec())).include().stream())
                .toList();
        return regrouped(kind, from, to, given, known, elsewhere);
    }

    private Regrouped regrouped(
            String kind,
            NameFilter from,
            NameFilter to,
            List<String> given,
            Collection<String> known,
            Collection<String> elsewhere) {
        Patterns patterns = new Patterns(from, to, given, known);
        if (!given.contains(EVERYTHING.get(0)) && patterns.isDone()) {
            return new Regrouped(from, to);
        }
        Regrouped result = new Regrouped(patterns.sourceAfter(), patterns.targetAfter(elsewhere));
        patterns.misplaced(result.source, result.target).ifPresent(name -> {
            throw refusal("no patterns could move just those: a " + kind + " such as '" + name + "' would change"
                    + " links too, or be in both. Give patterns that lie within the first link's. To give back part"
                    + " of what a link excludes, move all of that, and then move the rest away again");
        });
        return result;
    }

    /** The home keeps its role, and so its pattern of everything, unless all of its IDs go. */
    private Regrouped regroupedIds(List<String> given) {
        NameFilter from = source.spec().ids();
        NameFilter to = target.spec().ids();
        boolean fromHome = source.spec().takesOtherIds();
        boolean toHome = target.spec().takesOtherIds();
        if (given.contains(EVERYTHING.get(0)) && (fromHome || toHome)) {
            return new Regrouped(NameFilter.NONE, NameFilter.ALL);
        }
        if (given.isEmpty() || (fromHome && toHome)) {
            return new Regrouped(from, to);
        }
        List<String> named = namedIds(withBoth(source, target)).stream()
                .flatMap(ids -> ids.include().stream())
                .toList();
        NameFilter rest = new NameFilter(EVERYTHING, named);
        Regrouped result = regrouped(
                "transactional ID",
                fromHome ? rest : from,
                toHome ? rest : to,
                given,
                usage.transactions().keySet(),
                named);
        result = new Regrouped(fromHome ? from : result.source, toHome ? to : result.target);
        if (!result.source.exclude().isEmpty() || !result.target.exclude().isEmpty()) {
            throw refusal("a link's transactional IDs have no exclusions; give whole patterns of the first link, after"
                    + " dividing them with 'twinlog link alter --transactional-ids'");
        }
        return result;
    }

    private List<NameFilter> namedIds(List<Link> links) {
        return sharing(links)
                .filter(link -> !link.spec().takesOtherIds())
                .map(link -> link.spec().ids())
                .toList();
    }

    /** Of two links that match a group, the first by name has it. */
    private void checkGroups() {
        List<String> astray = usage.groups().keySet().stream()
                .filter(group -> {
                    String was = name(Links.ofGroup(before, group));
                    boolean moves = was.equals(source.name()) && transfer.movesGroup(group);
                    return !name(Links.ofGroup(after, group)).equals(moves ? target.name() : was);
                })
                .toList();
        if (!astray.isEmpty()) {
            throw refusal("the groups " + Names.some(astray)
                    + " match a further link too; exclude them there with 'twinlog link alter'");
        }
    }

    private boolean isFollowed() {
        return !source.spec().followingListeners().isEmpty();
    }

    private Stream<Link> sharing(List<Link> links) {
        return links.stream()
                .filter(link -> !Collections.disjoint(
                        ClosedListeners.following(link.spec()), ClosedListeners.following(source.spec())));
    }

    private List<Link> withBoth(Link one, Link other) {
        return Stream.concat(others.stream(), Stream.of(one, other))
                .sorted(Comparator.comparing(Link::name))
                .toList();
    }

    public MoveNames.Findings findings() {
        Map<String, Map<String, List<String>>> transactions = new TreeMap<>();
        usage.transactions().forEach((id, used) -> {
            if (linksOf(before, id, used).size() <= 1
                    && linksOf(after, id, used).size() > 1) {
                transactions.put(id, linksOf(after, id, used));
            }
        });
        Map<String, Map<String, List<String>>> groups = new TreeMap<>();
        Map<String, Map<String, List<String>>> shareGroups = new TreeMap<>();
        usage.groups().forEach((group, topics) -> {
            Usage.Used used = new Usage.Used(topics, Set.of(group));
            Map<String, List<String>> links = linksOf(after, null, used);
            if (links.keySet().containsAll(List.of(source.name(), target.name()))) {
                (usage.shareGroups().contains(group) ? shareGroups : groups).put(group, links);
            }
        });
        return new MoveNames.Findings(
                usage.topics().stream().filter(transfer::movesTopic).toList(),
                usage.groups().keySet().stream().filter(transfer::movesGroup).toList(),
                usage.transactions().keySet().stream().filter(transfer::movesId).toList(),
                transactions,
                isFollowed() ? shareGroups : Map.of(),
                isFollowed() ? groups : merged(groups, shareGroups));
    }

    private static <V> Map<String, V> merged(Map<String, V> one, Map<String, V> other) {
        Map<String, V> all = new TreeMap<>(one);
        all.putAll(other);
        return all;
    }

    /** The names by their links. An ID has one only on a following listener. */
    private Map<String, List<String>> linksOf(List<Link> links, @Nullable String id, Usage.Used used) {
        Map<String, List<String>> byLink = new TreeMap<>();
        Function<String, List<String>> in = link -> byLink.computeIfAbsent(link, first -> new ArrayList<>());
        if (id != null && isFollowed()) {
            in.apply(Followed.of(sharing(links).toList()).ofId(id).name()).add("transactional ID " + id);
        }
        new TreeSet<>(used.groups())
                .forEach(group -> in.apply(name(Links.ofGroup(links, group))).add("group " + group));
        for (String topic : new TreeSet<>(used.topics())) {
            Link link = links.stream()
                    .filter(each -> each.spec().coversTopic(topic))
                    .findFirst()
                    .orElse(null);
            in.apply(name(link)).add("topic " + topic);
        }
        byLink.remove("");
        return byLink;
    }

    private static String name(@Nullable Link link) {
        return link == null ? "" : link.name();
    }

    /** Kafka's requests would refuse these from then on. */
    public void checkNoneIsCut(MoveNames.Findings found) {
        List<String> cut = Stream.concat(
                        found.spanningTransactions().keySet().stream().map(id -> "transactional ID " + id),
                        found.spanningShareGroups().keySet().stream().map(group -> "share group " + group))
                .toList();
        if (!cut.isEmpty()) {
            throw new Refusal(
                    ErrorCode.IN_USE,
                    "Nothing was changed, since " + Names.some(cut) + " would span both links, and be refused from"
                            + " then on. --dry-run shows what each has used. Move all of that or none, or add"
                            + " --drop-in-use if it is no longer used together.");
        }
    }

    private Refusal refusal(String since) {
        return MoveNames.refusal(source.name(), target.name(), since);
    }
}
