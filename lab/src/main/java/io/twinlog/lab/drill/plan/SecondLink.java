package io.twinlog.lab.drill.plan;

import java.util.Set;

/**
 * A second link on the drill's listener. It has the same load under other names, and east writes it at first.
 *
 * @param steps the places, among the profile's steps, of those that are about this link
 */
public record SecondLink(boolean sync, Set<Integer> steps) {
    public static final String NAME = "second";
}
