package io.twinlog.agent.broker;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** The classes that some kinds of request meet, in order, at each stage of {@link Requests}. */
public record Way(Set<ApiKeys> apis, Map<Stage, List<String>> classes) {
    public enum Stage {
        BEFORE,
        HOLD,
        GATE,
        AFTER
    }

    public static Way of(ApiKeys... apis) {
        return new Way(Set.of(apis), Map.of());
    }

    public Way before(String... names) {
        return with(Stage.BEFORE, names);
    }

    public Way hold(String... names) {
        return with(Stage.HOLD, names);
    }

    public Way gate(String... names) {
        return with(Stage.GATE, names);
    }

    public Way after(String... names) {
        return with(Stage.AFTER, names);
    }

    private Way with(Stage stage, String... names) {
        Map<Stage, List<String>> all = new HashMap<>(classes);
        all.put(stage, List.of(names));
        return new Way(apis, all);
    }

    /** Puts a stage's interceptors in the listed order. Those of one class keep their own. */
    static void arrange(List<Way> ways, ApiKeys api, Stage stage, List<?> interceptors) {
        List<String> listed = ways.stream()
                .filter(way -> way.apis().contains(api))
                .flatMap(way -> way.classes().getOrDefault(stage, List.of()).stream())
                .toList();
        for (Object interceptor : interceptors) {
            if (!listed.contains(owner(interceptor))) {
                throw new IllegalStateException(
                        "RequestWays does not list " + owner(interceptor) + " for " + api + " at the stage " + stage);
            }
        }
        interceptors.sort(Comparator.comparingInt(interceptor -> listed.indexOf(owner(interceptor))));
    }

    /** For a lambda or a method reference, the class in which it is written. */
    private static String owner(Object interceptor) {
        return interceptor.getClass().getNestHost().getSimpleName();
    }
}
