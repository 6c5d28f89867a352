package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Offset commits outside transactions, each waiting until a failover keeps all that was acknowledged before it. Else a
 * group would resume after input whose results are lost.
 */
public final class WaitingCommits {
    /** Beyond this many for one offset, every second is dropped. That only makes a group read more again. */
    private static final int MAX_PER_SLOT = 32;

    private record Key(String group, Slot slot) {}

    private record Waiting(Commit commit, Position inLog) {}

    private final Map<Key, List<Waiting>> waiting = new HashMap<>();

    /** @param inLog the record's own offset and epoch */
    public void add(String group, Slot slot, Commit commit, Position inLog) {
        List<Waiting> commits = waiting.computeIfAbsent(new Key(group, slot), key -> new ArrayList<>(2));
        if (commits.size() >= MAX_PER_SLOT) {
            for (int i = commits.size() - 1; i > 0; i -= 2) {
                commits.remove(i);
            }
        }
        commits.add(new Waiting(commit, inLog));
    }

    public boolean has(String group, Slot slot) {
        return waiting.containsKey(new Key(group, slot));
    }

    public void delete(String group, Slot slot) {
        waiting.remove(new Key(group, slot));
    }

    /** Hands the ledger each offset's latest commit that is safe. */
    public void release(Predicate<Position> safe, GroupLedger<?> ledger) {
        waiting.forEach((key, commits) -> {
            int count = 0;
            while (count < commits.size() && safe.test(commits.get(count).inLog())) {
                count++;
            }
            if (count > 0) {
                Waiting last = commits.get(count - 1);
                ledger.commit(
                        key.group(), key.slot(), last.commit(), last.inLog().offset());
                commits.subList(0, count).clear();
            }
        });
        waiting.values().removeIf(List::isEmpty);
        ledger.withheld(waiting.keySet().stream().map(Key::group).collect(Collectors.toSet()));
    }
}
