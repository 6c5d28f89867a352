package io.twinlog;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.BeforeTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * After a failed test, heals the sandboxes in its class's fields, wakes their nodes, and starts those that were running
 * before it, so that its faults do not fail the next tests too. A flip that it made stays. Every class has this extension.
 */
public final class UndoFaults implements BeforeTestExecutionCallback, AfterTestExecutionCallback {
    private final Map<Sandbox, List<String>> runningBefore = new HashMap<>();

    @Override
    public void beforeTestExecution(ExtensionContext context) {
        runningBefore.clear();
        ReflectionSupport.streamFields(
                        context.getRequiredTestClass(),
                        field -> field.getType() == Sandbox.class,
                        HierarchyTraversalMode.TOP_DOWN)
                .flatMap(field ->
                        ReflectionSupport.tryToReadFieldValue(field, context.getRequiredTestInstance())
                                .toOptional()
                                .stream())
                .map(Sandbox.class::cast)
                .forEach(sandbox -> runningBefore.put(sandbox, running(sandbox)));
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
        if (context.getExecutionException().isPresent()) {
            // A test that ran out of time was interrupted.
            Thread.interrupted();
            runningBefore.forEach(UndoFaults::undo);
        }
    }

    private static List<String> running(Sandbox sandbox) {
        Stream<String> nodes = Stream.of(sandbox.east(), sandbox.west())
                .flatMap(cluster -> cluster.nodes().stream())
                .map(Node::name);
        return Stream.concat(Stream.of(WITNESS), nodes)
                .filter(sandbox::isRunning)
                .toList();
    }

    private static void undo(Sandbox sandbox, List<String> wereRunning) {
        if (wereRunning.isEmpty()) {
            return;
        }
        for (String site : List.of(EAST, WEST, WITNESS)) {
            sandbox.heal(site);
            sandbox.resume(site);
        }
        // A broker serves only once its controller is there.
        wereRunning.forEach(sandbox::launch);
        wereRunning.forEach(sandbox::start);
    }
}
