package io.twinlog.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.NameFilter;
import io.twinlog.core.sync.AccessEntry;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Random ACLs on both clusters, judged as Kafka's authorizer would. */
class MigratedAccessTest {
    private static final List<String> NAMES = List.of("a", "ab", "abc", "ac", "b", "ba", "bb", "c");
    private static final List<String> PATTERNS = List.of(".*", "a.*", "a.*|b", "ab.*|c", "(a|b).?");
    private static final List<String> USERS = List.of("User:alice", "User:bob", "User:*");
    private static final List<String> TYPES = List.of("TOPIC", "GROUP");

    @Test
    void migratedNamesGetTheSourcesAccessAndOthersKeepTheirOwn() {
        for (int seed = 0; seed < 3_000; seed++) {
            Random random = new Random(seed);
            var filter =
                    new NameFilter(List.of(pick(random, PATTERNS)), random.nextBoolean() ? List.of() : List.of("ac"));
            var choice = new Migration.Choice(List.of(), filter, filter, NameFilter.ALL);
            var split = new MigratedAccess.Split(new HashSet<>(), new HashSet<>());
            for (String name : NAMES) {
                if (filter.matches(name) && random.nextBoolean()) {
                    split.migrated().add(name);
                } else if (random.nextInt(4) == 0) {
                    split.own().add(name);
                }
            }
            Set<AccessEntry> source =
                    Stream.generate(() -> acl(random)).limit(random.nextInt(8)).collect(Collectors.toSet());
            boolean openThere = random.nextBoolean();
            boolean openHere = random.nextBoolean();
            var here =
                    new MigratedAccess.Here(split, split, Set.of(), List.of(), Set.of(), Set.of(), Set.of(), openHere);

            Set<AccessEntry> copied = new MigratedAccess(choice, here)
                    .plan(source, () -> Optional.of(openThere))
                    .acls();

            for (String type : TYPES) {
                for (String name : NAMES) {
                    List<Boolean> theirs = access(source, openThere, type, name);
                    List<Boolean> before = access(Set.of(), openHere, type, name);
                    boolean stays = split.own().contains(name) || !filter.matches(name);
                    assertThat(access(copied, openHere, type, name))
                            .as("seed %d, %s %s", seed, type, name)
                            .isIn(stays ? before : theirs, split.migrated().contains(name) ? theirs : before);
                }
            }
        }
    }

    @Test
    void aSourceThatHidesItsDefaultLeavesTheCopiesClosedAndTheCutoverRefused() {
        var choice = new Migration.Choice(List.of(), NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);
        var split = new MigratedAccess.Split(Set.of("a"), Set.of());
        var here = new MigratedAccess.Here(split, split, Set.of(), List.of(), Set.of(), Set.of(), Set.of(), true);

        MigratedAccess.Plan plan = new MigratedAccess(choice, here).plan(Set.of(), Optional::empty);

        assertThat(access(plan.acls(), true, "TOPIC", "a")).containsOnly(false);
        assertThat(plan.problems()).first().asString().contains("source.allow.everyone.if.no.acl.found");
    }

    @Test
    void aWildcardThatWouldTakeTooManyAclsIsRefused() {
        var choice = new Migration.Choice(List.of(), NameFilter.ALL, NameFilter.ALL, NameFilter.ALL);
        Set<String> many = IntStream.range(0, 30_000).mapToObj(n -> "g" + n).collect(Collectors.toSet());
        var split = new MigratedAccess.Split(many, Set.of("own"));
        var here = new MigratedAccess.Here(split, split, Set.of(), List.of(), Set.of(), Set.of(), Set.of(), false);
        var wildcard = new AccessEntry(
                AccessEntry.Kind.ACL, List.of("User:alice", "ALLOW", "READ", "GROUP", "LITERAL", "*", "*"), "", false);

        assertThat(new MigratedAccess(choice, here)
                        .plan(Set.of(wildcard), () -> Optional.of(false))
                        .unplaced())
                .singleElement()
                .asString()
                .contains("30000 ACLs");
    }

    private static List<Boolean> access(Set<AccessEntry> acls, boolean open, String type, String name) {
        List<AccessEntry> its = acls.stream()
                .filter(acl -> acl.key().get(3).equals(type))
                .filter(acl -> acl.prefix() == null ? acl.key().get(5).equals(name) : name.startsWith(acl.prefix()))
                .toList();
        return USERS.stream()
                .map(user -> its.stream()
                        .filter(acl ->
                                List.of(user, "User:*").contains(acl.key().get(0)))
                        .toList())
                .map(own ->
                        its.isEmpty() ? open : !own.isEmpty() && own.stream().noneMatch(AccessEntry::denies))
                .toList();
    }

    private static AccessEntry acl(Random random) {
        int form = random.nextInt(4);
        List<String> key = List.of(
                pick(random, USERS),
                random.nextInt(3) == 0 ? "DENY" : "ALLOW",
                "ALL",
                pick(random, TYPES),
                form == 0 ? "PREFIXED" : "LITERAL",
                form == 1 ? "*" : pick(random, NAMES),
                "*");
        return new AccessEntry(AccessEntry.Kind.ACL, key, "", false);
    }

    private static String pick(Random random, List<String> from) {
        return from.get(random.nextInt(from.size()));
    }
}
