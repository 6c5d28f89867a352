package io.twinlog.core.sim;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Store;
import io.twinlog.core.lease.GrantReads;
import io.twinlog.core.lease.OwnGrants;
import io.twinlog.core.link.DeletedLinks;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Links;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Serving;
import io.twinlog.core.link.Transfer;
import io.twinlog.core.sim.LinksWorld.Broken;
import io.twinlog.core.sim.LinksWorld.Flaw;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.LinkRules;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.BiConsumer;

/** A cluster of a {@link LinksWorld}: its controller, three brokers, and how much it has of each log. */
final class LinksCluster {
    static final Set<Integer> BROKER_IDS = new TreeSet<>(Set.of(0, 1, 2));

    /** The steps by which a link's count of moves rises. */
    private static final int REFUSED = 1;

    private static final int OVERRULED = 3;

    /** @param notes by link and name */
    record State(
            long offset, List<Link> links, Map<String, Map<String, String>> notes, Set<Integer> live, Serving serving) {
        Link link(String name) {
            return links.stream()
                    .filter(link -> link.name().equals(name))
                    .findAny()
                    .orElse(null);
        }

        Link linkOf(String topic) {
            return links.stream()
                    .filter(link -> link.spec().coversTopic(topic))
                    .findAny()
                    .orElse(null);
        }
    }

    final String id;
    final List<LinksBroker> brokers = new ArrayList<>();

    /** Of each topic. The broker with its index leads it. */
    final Map<String, Long> records = new HashMap<>();

    /** By link, how many of the other cluster's commits its shadow has. */
    final Map<String, Long> shadows = new HashMap<>();

    /** Each write is a transaction. */
    long commits;

    State image;

    /** Counts its deaths. No connection outlives one. */
    int life;

    private final LinksWorld world;
    private final Map<String, Long> lastCommit = new HashMap<>();
    private OwnGrants ownGrants = new OwnGrants();
    private GrantReads grantReads = new GrantReads();
    private DeletedLinks deleted = new DeletedLinks();
    private State backup;
    private boolean dead;

    LinksCluster(LinksWorld world, String id) {
        this.world = world;
        this.id = id;
    }

    void start(boolean isNew) {
        image = new State(0, List.of(), Map.of(), BROKER_IDS, isNew ? Serving.NEW : Serving.OPEN);
        BROKER_IDS.forEach(broker -> brokers.add(new LinksBroker(world, this, broker)));
        fenceAndUnfence();
    }

    LinksCluster peer() {
        return id.equals("east") ? world.west : world.east;
    }

    boolean isDead() {
        return dead;
    }

    void takeBackup() {
        backup = image;
    }

    void restart(int broker, long millis) {
        LinksBroker old = brokers.get(broker);
        old.killed = true;
        world.clock.after(millis, () -> {
            if (!dead && brokers.get(broker) == old) {
                brokers.set(broker, new LinksBroker(world, this, broker));
            }
        });
    }

    void die(long millis, boolean toBackup) {
        if (dead) {
            return;
        }
        dead = true;
        life++;
        brokers.forEach(broker -> broker.killed = true);
        world.clock.after(millis, () -> {
            if (toBackup && backup != null) {
                world.restored++;
                image = new State(image.offset + 1, backup.links, backup.notes, BROKER_IDS, backup.serving);
                world.note(() -> id + " returns to "
                        + image.links.stream().map(LinksCluster::brief).toList());
            }
            dead = false;
            ownGrants = new OwnGrants();
            grantReads = new GrantReads();
            deleted = new DeletedLinks();
            BROKER_IDS.forEach(broker -> brokers.set(broker, new LinksBroker(world, this, broker)));
        });
    }

    /** Kafka lets a broker back in only once it has caught up. */
    private void fenceAndUnfence() {
        Set<Integer> live = new TreeSet<>();
        for (LinksBroker broker : brokers) {
            boolean was = image.live.contains(broker.id);
            if (broker.isAwake() ? was || broker.view == image : was && world.random.nextInt(4) > 0) {
                live.add(broker.id);
            }
        }
        if (!dead && !live.equals(image.live)) {
            publish(new State(image.offset + 1, image.links, image.notes, live, image.serving));
        }
        world.clock.after(1000, this::fenceAndUnfence);
    }

    /** A call from outside. */
    void enter(Call<?> call, BiConsumer<Object, Throwable> reply) {
        LinksBroker first = brokers.get(world.random.nextInt(brokers.size()));
        first.run(() -> first.pass(call, reply));
    }

    boolean writes(String topic) {
        return brokers.stream().anyMatch(broker -> broker.writes(topic));
    }

    /** Clients write, and each log may get copied. */
    void sample() {
        for (String topic : LinksWorld.TOPICS) {
            LinksBroker leader = brokers.get(LinksWorld.TOPICS.indexOf(topic));
            if (leader.isAwake() && leader.writes(topic)) {
                checkLink(topic, leader.view.linkOf(topic));
                records.merge(topic, 1L, Long::sum);
                lastCommit.put(topic, ++commits);
            }
        }
        for (Link link : dead || peer().dead || world.isLineCut() ? List.<Link>of() : image.links) {
            if (link.phase().mirrors() && world.random.nextInt(8) == 0) {
                shadows.put(link.name(), peer().commits);
            }
            for (String topic : LinksWorld.TOPICS) {
                if (link.phase().mirrors() && link.spec().coversTopic(topic) && world.random.nextInt(8) == 0) {
                    records.put(topic, peer().records.getOrDefault(topic, 0L));
                }
            }
        }
    }

    private void checkLink(String topic, Link written) {
        if (written == null
                || world.restored + world.vouched > 0
                || written.state().moves() == 0) {
            return;
        }
        List<State> views = new ArrayList<>(List.of(peer().image));
        peer().brokers.stream()
                .filter(broker -> !broker.killed && peer().image.live.contains(broker.id))
                .forEach(broker -> views.add(broker.view));
        for (State view : views) {
            Link theirs = view.linkOf(topic);
            if (theirs != null && theirs.phase().mirrors() && !theirs.name().equals(written.name())) {
                world.fail(Broken.WRITTEN_IN_ANOTHER_LINK, topic + " in " + written.name() + " by " + id);
            }
        }
    }

    Object serve(Call<?> call) {
        grantReads.active(life, world.clock.nanos());
        if (call instanceof LeaseCalls.AskSinceGrant ask) {
            return grantReads.quiet(ask.link(), world.clock.nanos());
        }
        if (call instanceof Store.ReadLinks read) {
            grantReads.read(image.links, List.of(read), world.clock.nanos());
            return new Store.Links(image.links, image.offset, ownGrants.read(image.links, List.of(read)), life);
        }
        if (call instanceof Store.CommitLink commit) {
            return new Store.Committed(
                    commit(List.of(commit)), image.link(commit.expected().name()));
        }
        if (call instanceof Store.CommitLinks together) {
            return new Store.CommittedLinks(commitTogether(together.commits()), image.links);
        }
        if (call instanceof Serving.AwaitLinks missing) {
            Serving before = image.serving;
            List<UUID> lacked = missing.links().stream()
                    .filter(link -> image.links.stream()
                            .noneMatch(own -> own.spec().id().equals(link)))
                    .toList();
            publish(new State(image.offset + 1, image.links, image.notes, image.live, before.awaiting(lacked, false)));
            return before;
        }
        return Done.DONE;
    }

    private boolean commitTogether(List<Store.CommitLink> commits) {
        State before = image;
        if (world.flaw == Flaw.LINKS_CHANGE_ONE_BY_ONE && commits.stream().allMatch(this::isExpected)) {
            commit(commits.subList(0, 1));
            world.clock.after(50, () -> commit(commits.subList(1, commits.size())));
        } else if (!commit(commits.stream().map(this::weakened).toList())) {
            return false;
        }
        for (String topic : LinksWorld.TOPICS) {
            Link was = before.linkOf(topic);
            Link now = image.linkOf(topic);
            if (was != null && now != null && !was.name().equals(now.name())) {
                world.moved += was.phase().writerSide() ? 1 : 0;
                if (now.phase() == Phase.FOLLOWING) {
                    checkWhole(topic, now);
                }
            }
        }
        world.refused += rose(before, commits) == REFUSED ? 1 : 0;
        world.vouched += peer().dead && rose(before, commits) == OVERRULED ? 1 : 0;
        world.stepped(this);
        return true;
    }

    private static int rose(State before, List<Store.CommitLink> commits) {
        Link next = commits.get(0).next();
        return next.state().moves() - before.link(next.name()).state().moves();
    }

    private void checkWhole(String topic, Link target) {
        boolean whole = Objects.equals(records.get(topic), peer().records.get(topic))
                && shadows.getOrDefault(target.name(), 0L) >= peer().lastCommit.getOrDefault(topic, 0L);
        if (!whole && world.restored + world.vouched == 0) {
            world.fail(Broken.NOT_WHOLE, topic + " in " + target.name() + " on " + id);
        }
    }

    private Store.CommitLink weakened(Store.CommitLink commit) {
        Link current = image.link(commit.expected().name());
        if (world.flaw != Flaw.NO_NEW_TERM || current == null) {
            return commit;
        }
        ObjectNode state = Json.TEXT.valueToTree(commit.next().state());
        state.put("term", current.state().term());
        Link next = new Link(commit.next().spec(), Json.read(state.toString(), LinkState.class));
        return new Store.CommitLink(commit.expected(), next, commit.attachments());
    }

    private boolean isExpected(Store.CommitLink commit) {
        Link current = image.link(commit.expected().name());
        return current == null ? commit.expected().version() == 0 : current.at().equals(commit.expected());
    }

    private boolean commit(List<Store.CommitLink> commits) {
        if (!commits.stream().allMatch(this::isExpected)) {
            return false;
        }
        Map<String, Link> links = new TreeMap<>();
        image.links.forEach(link -> links.put(link.name(), link));
        commits.forEach(commit -> links.compute(commit.expected().name(), (name, was) -> commit.next()));
        Map<String, Map<String, String>> notes = new HashMap<>(image.notes);
        Serving serving = image.serving;
        commits.forEach(commit -> check(commit, List.copyOf(links.values())));
        for (Store.CommitLink commit : commits) {
            Link current = image.link(commit.expected().name());
            Link next = commit.next();
            Map<String, String> its =
                    new HashMap<>(notes.getOrDefault(commit.expected().name(), Map.of()));
            its.putAll(commit.attachments());
            its.values().removeIf(String::isEmpty);
            notes.put(commit.expected().name(), next == null ? Map.of() : its);
            if (current != null && next == null) {
                deleted.add(current);
                serving = serving.deleted(current.spec().id());
            } else if (current == null && next != null) {
                serving = serving.linked(next.spec().id());
            }
            ownGrants.committed(commit);
            if (!Objects.equals(current, next)) {
                world.note(() -> id + " stores "
                        + (next == null ? "no " + commit.expected().name() : brief(next)));
                world.flips += current != null
                                && next != null
                                && current.phase() == Phase.PROMOTING
                                && next.phase() == Phase.WRITING
                        ? 1
                        : 0;
            }
        }
        publish(new State(image.offset + 1, List.copyOf(links.values()), notes, image.live, serving));
        return true;
    }

    private void check(Store.CommitLink commit, List<Link> after) {
        Link current = image.link(commit.expected().name());
        if (commit.next() == null) {
            Links.transfer(current == null ? List.of() : List.of(current)).ifPresent(moving -> {
                throw moving.inTheWay();
            });
        } else if (current == null) {
            deleted.checkIsNew(commit.next(), commit.controllerEpoch(), life);
        }
        if (commit.next() != null && world.flaw != Flaw.LINKS_CHANGE_ONE_BY_ONE) {
            LinkRules.checkNames(current, commit.next(), after, LinksWorld.TOPICS);
        }
    }

    private static String brief(Link link) {
        LinkState state = link.state();
        Transfer transfer = state.transfer();
        return "%s/%.4s %s %d.%d %s %s moves=%d %s %s%s"
                .formatted(
                        link.name(),
                        link.spec().id(),
                        state.phase(),
                        state.generation(),
                        state.term(),
                        state.arming(),
                        state.protection().stage(),
                        state.moves(),
                        LinksWorld.TOPICS.stream()
                                .filter(link.spec()::coversTopic)
                                .toList(),
                        transfer == null ? "" : transfer.stage(),
                        state.change() == null ? "" : state.change().kind());
    }

    private void publish(State next) {
        image = next;
        for (LinksBroker broker : brokers) {
            world.clock.after(
                    world.random.nextInt(30), () -> brokers.get(broker.id).apply(next));
        }
    }
}
