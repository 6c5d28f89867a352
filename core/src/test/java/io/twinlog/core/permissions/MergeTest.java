package io.twinlog.core.permissions;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.permissions.Merge.Standing;
import io.twinlog.core.sync.AccessEntry.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MergeTest {
    private static final Permission USER =
            new Permission(Kind.SCRAM, List.of("alice", "SCRAM_SHA_256"), "first", Stamp.NONE);
    private static final Permission GRANT = acl("ALLOW");
    private static final Permission DENIAL = acl("DENY");

    @Test
    void whatNobodyChangedComesFromTheWriterAndNeverGoesToIt() {
        Permission other = USER.with("other", Stamp.NONE);
        Permission absent = USER.with(null, Stamp.NONE);
        assertThat(Merge.of(other, USER, "east", Standing.STANDBY, false)).isEqualTo(USER);
        assertThat(Merge.of(other, USER, "east", Standing.BOTH, false)).isEqualTo(other);
        assertThat(Merge.of(absent, USER, "east", Standing.BOTH, false)).isEqualTo(USER);
        assertThat(Merge.of(absent, USER, "east", Standing.WRITER, false)).isEqualTo(absent);
        assertThat(Merge.of(USER, absent, "east", Standing.STANDBY, false)).isEqualTo(USER);
        assertThat(Merge.of(USER, absent, "east", Standing.STANDBY, true)).isEqualTo(absent);
    }

    @Test
    void aRevocationBeatsALaterChangeThatDidNotKnowOfIt() {
        for (Permission start : List.of(USER, GRANT, DENIAL)) {
            Permission revoked = changed(start, start.equals(DENIAL) ? "" : null, "west", 1);
            Permission granted = changed(start, start.equals(DENIAL) ? null : "second", "east", 99);
            assertThat(Merge.of(revoked, granted, "east", Standing.STANDBY, false)
                            .value())
                    .isEqualTo(revoked.value());
            assertThat(Merge.of(granted, revoked, "east", Standing.WRITER, false)
                            .value())
                    .isEqualTo(revoked.value());
        }
    }

    @ParameterizedTest
    @CsvSource({"10, true", "25, false", "40, false"})
    void aRevocationIsSpentOnlyIfTheOtherClusterHasSinceMadeItAndUndoneIt(long revokedAt, boolean spent) {
        for (Permission start : List.of(USER, GRANT, DENIAL.with(null, Stamp.NONE))) {
            String closed = start.exists() ? null : "";
            Permission east = changed(start, closed, "east", revokedAt);
            Permission west = changed(changed(start, closed, "west", 20), start.value(), "west", 30);
            west = west.with(west.value(), west.stamp().with(OwnChanges.NONE.withdrawn(20, false)));
            String kept = spent ? start.value() : closed;

            assertThat(Merge.of(east, west, "west", Standing.STANDBY, false).value())
                    .isEqualTo(kept);
            assertThat(Merge.of(west, east, "east", Standing.WRITER, false).value())
                    .isEqualTo(kept);
        }
    }

    @Test
    void aStampThatCrossedWithoutItsChangeIsMendedInAnyRole() {
        Permission quota = new Permission(Kind.QUOTA, List.of("producer_byte_rate"), "1.0", Stamp.NONE);
        for (Permission start : List.of(USER, GRANT, DENIAL, quota, DENIAL.with(null, Stamp.NONE))) {
            Permission made = changed(start, start.exists() ? null : "", "east", 1);
            Permission stuck = start.with(start.value(), made.stamp());
            for (Standing standing : Standing.values()) {
                assertThat(Merge.of(stuck, made, "east", standing, false).value())
                        .isEqualTo(made.value());
                assertThat(Merge.of(made, stuck, "west", standing, false).value())
                        .isEqualTo(made.value());
            }
        }
    }

    @Test
    void anAclOnManyNamesIsLimitedOnlyWhereItWasNotMade() {
        Permission absent = GRANT.with(null, Stamp.NONE);
        Permission made = changed(absent, "", "east", 1);
        assertThat(Merge.of(absent, made, "east", Standing.STANDBY, false)
                        .stamp()
                        .imported())
                .isTrue();
        assertThat(Merge.of(GRANT, made, "east", Standing.STANDBY, false)
                        .stamp()
                        .imported())
                .isFalse();
    }

    @Test
    void aDeletionCrossesALineWithoutTlsAndAPasswordDoesNot() {
        Permission rotated = changed(USER, "second", "east", 1);
        assertThat(Merge.of(USER, rotated.withoutSecret(), "east", Standing.STANDBY, false))
                .isEqualTo(USER);
        Permission deleted = changed(rotated, null, "east", 2);
        assertThat(Merge.of(USER, deleted.withoutSecret(), "east", Standing.STANDBY, false)
                        .exists())
                .isFalse();
    }

    /** Passwords are never reused, and each merge may read any earlier state of the other cluster. */
    @Test
    void noPasswordReturnsAndBothAgreeAfterAnyChangesFlipsAndStaleReads() {
        for (int seed = 0; seed < 5_000; seed++) {
            Random random = new Random(seed);
            List<List<Permission>> past = List.of(
                    new ArrayList<>(List.of(USER)),
                    new ArrayList<>(List.of(USER.with(random.nextBoolean() ? null : "own", Stamp.NONE))));
            List<List<String>> revoked = List.of(new ArrayList<>(), new ArrayList<>());
            for (int step = 0; step < 30; step++) {
                int side = random.nextInt(2);
                Permission now = last(past.get(side));
                Permission next;
                if (random.nextInt(3) == 0) {
                    revoked.get(side).add(now.value());
                    next = changed(now, random.nextBoolean() ? null : "p" + step, "c" + side, random.nextInt(100));
                } else {
                    List<Permission> other = past.get(1 - side);
                    next = Merge.of(
                            now,
                            other.get(random.nextInt(other.size())),
                            "c" + (1 - side),
                            Standing.values()[random.nextInt(3)],
                            false);
                }
                past.get(side).add(next);
                assertThat(next.exists() && revoked.get(side).contains(next.value()))
                        .as("seed %d", seed)
                        .isFalse();
            }
            Permission writer = last(past.get(0));
            Permission standby = last(past.get(1));
            for (int round = 0; round < 2; round++) {
                writer = Merge.of(writer, standby, "c1", Standing.WRITER, false);
                standby = Merge.of(standby, writer, "c0", Standing.STANDBY, false);
            }
            assertThat(standby).as("seed %d", seed).isEqualTo(writer);
            assertThat(writer.stamp().pending()).isFalse();
        }
    }

    private static Permission last(List<Permission> states) {
        return states.get(states.size() - 1);
    }

    private static Permission changed(Permission before, String value, String cluster, long time) {
        Map<String, Long> changes = before.stamp().changedAgain(cluster, time);
        return before.with(value, Stamp.NONE.after(changes, true));
    }

    private static Permission acl(String permission) {
        return new Permission(
                Kind.ACL, List.of("User:alice", permission, "READ", "TOPIC", "LITERAL", "*", "*"), "", Stamp.NONE);
    }
}
