package io.twinlog.core.producers;

import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The transactions that one producer epoch has had in one partition, as its coordinator's log shows them. Under version 1
 * a record does not say which of them it belongs to. But each left a marker while it was ending, so the markers that precede
 * an open one tell which it can be.
 *
 * @param transactions oldest first
 * @param sinceMs none that ended after this time is left out; {@link #WHOLE} if none is
 * @param mayLackFirst whether the open one may be among those that are left out
 * @param mayLackLast whether there may have been later ones
 */
public record Career(List<Transaction> transactions, long sinceMs, boolean mayLackFirst, boolean mayLackLast) {
    public static final long WHOLE = Long.MIN_VALUE;

    /** Stands for a time that has not come. */
    public static final long NOT_YET = Long.MAX_VALUE;

    public record Transaction(Fate fate, long decidedMs, long completedMs) {}

    /**
     * Never empty.
     *
     * @param skewMs by how much the brokers' clocks may differ
     */
    public Set<Fate> fatesOf(OpenPart open, long skewMs) {
        Set<Fate> fates = EnumSet.noneOf(Fate.class);
        // Each bit is a number of transactions that may have ended by the marker at hand.
        BitSet ended = new BitSet();
        int unseen = 0;
        while (unseen < transactions.size() && transactions.get(unseen).decidedMs() - skewMs <= open.sinceMs()) {
            unseen++;
        }
        ended.set(0, unseen + 1);
        boolean mayPrecedeAll = sinceMs != WHOLE;
        for (OpenPart.Marker marker : open.earlier()) {
            mayPrecedeAll &= marker.timeMs() - skewMs <= sinceMs;
            ended = after(marker, ended, skewMs);
            if (mayPrecedeAll) {
                ended.set(0);
            }
        }
        mayPrecedeAll &= mayLackFirst;
        if (ended.isEmpty() || (!mayLackLast && ended.nextSetBit(0) == transactions.size() && !mayPrecedeAll)) {
            // The two logs do not fit, so nothing is ruled out.
            ended.set(0, transactions.size() + 1);
            mayPrecedeAll = true;
        }
        ended.stream()
                .filter(count -> count < transactions.size())
                .forEach(count -> fates.add(transactions.get(count).fate()));
        if (mayLackLast && ended.get(transactions.size())) {
            fates.add(Fate.UNHEARD);
        }
        if (mayPrecedeAll) {
            fates.add(Fate.FORGOTTEN);
        }
        return fates;
    }

    private BitSet after(OpenPart.Marker marker, BitSet before, long skewMs) {
        BitSet after = marker.endsRecords() ? new BitSet() : (BitSet) before.clone();
        before.stream()
                .filter(count -> count < transactions.size()
                        && transactions.get(count).decidedMs() <= marker.timeMs() + skewMs
                        && transactions.get(count).completedMs() >= marker.timeMs() - skewMs)
                .forEach(count -> after.set(count + 1));
        return after;
    }
}
