package io.twinlog.core.migration;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * All that a cut-over changes on the source, and what was there before. It is stored before the first change.
 *
 * @param limits each topic's own {@code max.message.bytes}; empty where it has none
 * @param sizes whether the source lets this cluster change those
 * @param acls whether it takes ACLs from this cluster
 * @param groups those whose commits are denied
 * @param unguarded the resources, as {@code TYPE:NAME}, that are open to all only for as long as they have no ACL
 * @param present the ACLs of the fence that the source had already, and so keeps; and the marks of earlier openings
 * @param codecs each topic's own {@code compression.type}, likewise. A release before 0.5.1 fenced without it
 */
public record FencePlan(
        Map<String, String> limits,
        boolean sizes,
        boolean acls,
        Set<String> groups,
        Set<String> unguarded,
        Set<String> present,
        Map<String, String> codecs) {
    /** What the source refuses. */
    public enum Level {
        NONE,
        /** Groups still commit, so that transactions end whole. */
        RECORDS,
        EVERYTHING
    }

    public FencePlan {
        limits = new TreeMap<>(limits);
        groups = new TreeSet<>(groups);
        unguarded = new TreeSet<>(unguarded);
        present = new TreeSet<>(present);
        codecs = new TreeMap<>(Objects.requireNonNullElse(codecs, Map.of()));
    }

    /** All that either changes. What was there before is as this one found it. */
    FencePlan and(@Nullable FencePlan earlier) {
        if (earlier == null) {
            return this;
        }
        FencePlan both = new FencePlan(
                earlier.limits,
                sizes || earlier.sizes,
                acls || earlier.acls,
                groups,
                unguarded,
                present,
                earlier.codecs);
        both.limits.putAll(limits);
        both.codecs.putAll(codecs);
        both.groups.addAll(earlier.groups);
        both.unguarded.addAll(earlier.unguarded);
        both.present.addAll(earlier.present);
        return both;
    }
}
