package io.twinlog.core.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Seeded lives of a writer's broker. One that counts as proven must have every record that its standby may lack. */
class CustodyTest {
    private static final int SEEDS = 5000;
    private static final int STEPS = 14;

    enum Weakness {
        NONE,
        A_NEW_DISK_IS_NO_SIGN,
        A_FORGETFUL_WITNESS_VOUCHES,
        A_DOUBT_IS_NOT_STORED,
        PULSES_ONLY_COUNT
    }

    @Test
    void aProvenBrokerHasAllThatItWrote() {
        assertThat(falseProofs(Weakness.NONE)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void eachPartOfTheRuleIsNeeded(Weakness weakness) {
        assertThat(falseProofs(weakness)).isNotEmpty();
    }

    @Test
    void crashesStopsAndAddedDisksRaiseNoDoubt() {
        for (int seed = 0; seed < SEEDS / 10; seed++) {
            Life life = new Life(seed, Weakness.NONE);
            for (int step = 0; step < STEPS; step++) {
                life.write();
                life.harmlessRestart();
                assertThat(life.custody.isProven()).as("seed %d", seed).isTrue();
            }
        }
    }

    /** Asserts the bug; journal/bugs/backup-behind-a-cut-line.md says why it stays. */
    @Test
    void knownIssueASnapshotFromAfterTheWitnessLastHeardPassesForWhole() {
        Life life = new Life(0, Weakness.NONE);
        life.write();
        long lastHeard = life.witness;
        List<Volume> snapshot = life.disks.stream().map(Volume::image).toList();
        life.write();

        life.witness = lastHeard;
        life.disks.clear();
        life.disks.addAll(snapshot);
        life.start();

        assertThat(life.disks).noneMatch(disk -> disk.records.contains(life.written));
        assertThat(life.custody.isProven()).isTrue();
    }

    private static List<Integer> falseProofs(Weakness weakness) {
        return IntStream.range(0, SEEDS)
                .filter(seed -> new Life(seed, weakness).provesFalsely())
                .boxed()
                .toList();
    }

    private static final class Volume {
        final Set<Integer> records = new HashSet<>();
        Custody.Run run;
        boolean lostPower;
        boolean doubted;
        long pulse;

        /** A snapshot of the device, which no file shows to be one. */
        Volume image() {
            Volume copy = new Volume();
            copy.records.addAll(records);
            copy.run = run;
            copy.doubted = doubted;
            copy.pulse = pulse;
            return copy;
        }
    }

    private static final class Life implements Custody.Store {
        private final Random random;
        private final Weakness weakness;
        private final List<Volume> disks = new ArrayList<>();
        private final List<List<Volume>> backups = new ArrayList<>();
        private final Set<Integer> uncopied = new HashSet<>();
        private long witness;
        private long now = 1;
        private int written;
        private int runs;
        Custody custody;

        Life(int seed, Weakness weakness) {
            random = new Random(seed * 0x9E3779B97F4A7C15L);
            this.weakness = weakness;
            IntStream.rangeClosed(0, random.nextInt(2)).forEach(i -> disks.add(new Volume()));
            start();
            standbyCatchesUp();
        }

        boolean provesFalsely() {
            for (int step = 0; step < STEPS; step++) {
                switch (random.nextInt(10)) {
                    case 0, 1, 2 -> write();
                    case 3, 4 -> backups.add(disks.stream().map(Volume::image).toList());
                    case 5 -> harmlessRestart();
                    case 6 -> standbyCatchesUp();
                    default -> damagingRestart();
                }
                Set<Integer> lacking = new HashSet<>(uncopied);
                disks.forEach(disk -> lacking.removeAll(disk.records));
                if (custody.isProven() && !lacking.isEmpty()) {
                    return true;
                }
            }
            return false;
        }

        /** The witness hears after each. What is written after its last word is the rule's known limit. */
        void write() {
            disks.get(random.nextInt(disks.size())).records.add(++written);
            uncopied.add(written);
            beat();
        }

        private void standbyCatchesUp() {
            uncopied.clear();
            custody.settled();
            beat();
        }

        void harmlessRestart() {
            if (random.nextInt(4) == 0) {
                disks.add(new Volume());
            }
            start();
        }

        private void damagingRestart() {
            int one = random.nextInt(disks.size());
            List<Volume> backup = backups.isEmpty() ? List.of() : backups.get(random.nextInt(backups.size()));
            switch (random.nextInt(8)) {
                case 0 -> disks.set(one, new Volume());
                case 1 -> {
                    if (disks.size() > 1) {
                        disks.remove(one);
                    }
                }
                case 2 ->
                    disks.forEach(disk -> {
                        disk.records.remove(written);
                        disk.lostPower = true;
                    });
                case 3 -> {
                    if (one < backup.size()) {
                        disks.set(one, backup.get(one).image());
                    }
                }
                default -> {
                    if (!backup.isEmpty()) {
                        disks.clear();
                        backup.forEach(disk -> disks.add(disk.image()));
                    }
                }
            }
            if (random.nextInt(3) == 0) {
                witness = 0;
            }
            start();
        }

        private void start() {
            List<Volume> used = disks.stream().filter(disk -> disk.run != null).toList();
            Custody.Flaw flaw = Custody.flawOf(disks.stream()
                    .map(disk -> new Custody.Disk(disk.run, disk.lostPower, false))
                    .toList());
            boolean excused = weakness == Weakness.A_NEW_DISK_IS_NO_SIGN && flaw == Custody.Flaw.OTHER_DISKS;
            boolean doubted = (flaw != null && !excused) || used.stream().anyMatch(disk -> disk.doubted);
            long pulse = used.stream().mapToLong(disk -> disk.pulse).min().orElse(0);
            doubt(doubted);
            Custody.Run run = new Custody.Run(new UUID(1, ++runs), disks.size());
            disks.forEach(disk -> {
                disk.run = run;
                disk.lostPower = false;
            });
            custody = new Custody(this, pulse, true, doubted);
            assertThat(custody.beat(now)).isZero();
            custody.heard(witness == 0 && weakness == Weakness.A_FORGETFUL_WITNESS_VOUCHES ? pulse : witness);
            beat();
        }

        private void beat() {
            now += 1000;
            witness = Math.max(witness, custody.beat(weakness == Weakness.PULSES_ONLY_COUNT ? 0 : now));
            custody.heard(witness);
        }

        @Override
        public void doubt(boolean doubted) {
            disks.forEach(disk -> disk.doubted = doubted && weakness != Weakness.A_DOUBT_IS_NOT_STORED);
        }

        @Override
        public void pulse(long count) {
            disks.forEach(disk -> disk.pulse = count);
        }
    }
}
