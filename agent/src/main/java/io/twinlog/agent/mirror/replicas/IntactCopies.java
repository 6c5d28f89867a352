package io.twinlog.agent.mirror.replicas;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Levels;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Attachments;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.records.ShadowEnds;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.ShrunkCopies;
import io.twinlog.core.point.Bases;
import io.twinlog.core.producers.Settled;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;

/** On the standby of a synchronous link: ends its claim to be level whenever a copy may lack what it had receipted. */
public final class IntactCopies {

    private final Broker broker;
    private final Levels levels;
    /** Until each fetches again, since an attempt to truncate may fail. */
    private final Set<Copy> dropping = ConcurrentHashMap.newKeySet();
    /** Led by a replica that may have lost records, until it is stored that the standby is not level. */
    private final Set<TopicPartition> shrunk = ConcurrentHashMap.newKeySet();

    /** Offsets shadows like that after the opening. They matter only if a coordinator has yet to settle, and so asks for their end. */
    private final Set<TopicPartition> unread = ConcurrentHashMap.newKeySet();

    public IntactCopies(Broker broker, Levels levels) {
        this.broker = broker;
        this.levels = levels;
        broker.provide(ShadowEnds.Verdict.class, this::retractIfShrunk);
    }

    /** Blocks. A failover between two truncations would otherwise pass for lossless, with parts of two histories. */
    public void drop(Link link, List<Copy> copies, Runnable truncation) {
        if (!copies.isEmpty()) {
            synchronized (this) {
                forgetAligned();
                dropping.addAll(copies);
            }
            Futures.await(levels.endLevel(
                    link, "it drops records of " + copies.get(0).leader.name() + " to follow the writer"));
            if (link.state().inOrder() || copies.stream().anyMatch(Copy::awaitsBase)) {
                // What the base covers decides which of the dropped markers a failover writes again.
                throw new NoAnswer("it waits for its base");
            }
        }
        truncation.run();
    }

    private synchronized void forgetAligned() {
        dropping.removeIf(
                copy -> copy.tap() != null || !copy.leader.leads() || !(copy.mayChange() || copy.awaitsBase()));
    }

    /** As this broker begins to lead a log that may be shorter than the last leader's. */
    public void mayHaveShrunk(TopicPartition name) {
        LinkView view = broker.view();
        Link link = Logs.linkOf(view, name.topic());
        if (link != null && (!link.phase().writerSide() || awaitsPromotion(view, link, name))) {
            shrunk.add(name);
        } else if (link != null && Logs.shadowNamed(link, name.topic()) == Shadow.OFFSETS) {
            unread.add(name);
        }
    }

    /** As this broker begins to lead a writer's log that has lost what its cut kept. Once a standby follows, that has it. */
    public void endsBelowCut(TopicPartition name) {
        Link link = broker.view().linkOfTopic(name.topic());
        if (link != null && isLossless(link) && link.state().protection().equals(Protection.NONE)) {
            shrunk.add(name);
        }
    }

    /** Before the opening, the promotion or {@link #store} retracts it. */
    private boolean retractIfShrunk(Link link, TopicPartition shadow) {
        boolean belies = beliesVerdict(link, shadow);
        if (belies && link.phase().writerSide()) {
            Futures.await(levels.endLevel(link, mayLack(shadow)));
        }
        return belies;
    }

    private boolean awaitsPromotion(LinkView view, Link link, TopicPartition name) {
        if (Logs.shadowNamed(link, name.topic()) == Shadow.TRANSACTIONS) {
            return Settled.isOwed(broker, link, name.partition());
        }
        TopicImage topic = view.image().topics().getTopic(name.topic());
        return topic != null
                && view.cuts(link)
                        .filter(cuts ->
                                cuts.pending().contains(new PartitionId(LinkView.id(topic.id()), name.partition())))
                        .isPresent();
    }

    /** Whether a copy may have lost records since the verdict of a lossless failover, which would cut it at its end. */
    public boolean beliesVerdict(Link link, TopicPartition name) {
        return (shrunk.contains(name)
                        || unread.contains(name)
                        || broker.view().attachmentNames(link.name()).contains(ShrunkCopies.prefix(link) + name))
                && isLossless(link);
    }

    private boolean isLossless(Link link) {
        return !link.phase().mirrors() && broker.service(Coverage.class).keepsAll(link);
    }

    /** Blocks. Returns whether this broker's view has the notes, as the next leader's then will. */
    private boolean note(LinkView view, Link link, List<TopicPartition> names) {
        Set<String> stored = view.attachmentNames(link.name());
        Map<String, String> changes = new HashMap<>();
        names.forEach(name -> changes.put(ShrunkCopies.prefix(link) + name, "{}"));
        changes.keySet().removeAll(stored);
        stored.stream()
                .filter(name -> name.startsWith(ShrunkCopies.PREFIX) && !name.startsWith(ShrunkCopies.prefix(link)))
                .forEach(name -> changes.put(name, ""));
        Attachments.store(broker, link, changes);
        return changes.isEmpty();
    }

    /** Blocks. The standby becomes level again only by the writer's present ends, so the doubt need not last longer. */
    public void store(Link link) {
        LinkView view = broker.view();
        shrunk.removeIf(name -> Logs.linkOf(view, name.topic()) == null);
        unread.removeIf(name -> Logs.linkOf(view, name.topic()) == null);
        List<TopicPartition> shadows = of(link, unread);
        if (!shadows.isEmpty() && (!isLossless(link) || note(view, link, shadows))) {
            shadows.forEach(unread::remove);
        }
        List<TopicPartition> own = of(link, shrunk);
        noteForBases(link, own);
        if (!own.isEmpty() && (!isLossless(link) || note(view, link, own))) {
            Futures.await(levels.endLevel(link, mayLack(own.get(0))));
            own.forEach(shrunk::remove);
        }
    }

    /** Blocks. No mark shows what a copy without a base has lost, so it is in doubt until a whole point has it. */
    public void noteForBases(Link link) {
        noteForBases(
                link,
                Stream.concat(of(link, shrunk).stream(), of(link, unread).stream())
                        .toList());
    }

    private void noteForBases(Link link, List<TopicPartition> names) {
        LinkView view = broker.view();
        Bases bases = names.isEmpty() || view.losesNothing(link)
                ? null
                : view.bases(link).orElse(null);
        Map<String, String> notes = new HashMap<>();
        for (TopicPartition name : names) {
            Shadow shadow = Logs.shadowNamed(link, name.topic());
            TopicImage topic = view.image().topics().getTopic(name.topic());
            if (bases != null
                    && topic != null
                    && bases.lack(new PartitionId(
                            shadow == null ? LinkView.id(topic.id()) : shadow.pointId(), name.partition()))) {
                notes.put(bases.shortNote(name.toString()), "{}");
            }
        }
        notes.keySet().removeAll(view.attachmentNames(link.name()));
        Attachments.store(broker, link, notes);
    }

    public boolean isAllStored() {
        return shrunk.isEmpty() && unread.isEmpty();
    }

    /** @param lacking the copies that are short of the recovery point, or only part of a new copy */
    public Optional<String> doubt(Link link, Collection<TopicPartition> lacking) {
        forgetAligned();
        List<TopicPartition> unaligned =
                dropping.stream().map(copy -> copy.leader.name()).toList();
        return List.of(unaligned, shrunk, lacking).stream()
                .flatMap(names -> of(link, names).stream())
                .findFirst()
                .map(IntactCopies::mayLack);
    }

    private static String mayLack(TopicPartition name) {
        return ShrunkCopies.doubt(name.toString());
    }

    private List<TopicPartition> of(Link link, Collection<TopicPartition> names) {
        LinkView view = broker.view();
        return names.stream()
                .filter(name -> {
                    Link owner = Logs.linkOf(view, name.topic());
                    return owner != null && owner.name().equals(link.name());
                })
                .toList();
    }
}
