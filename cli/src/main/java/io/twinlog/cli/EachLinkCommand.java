package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.Link;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command for one link, which {@code --all-links} runs for each in turn. One that fails holds up no other. */
abstract class EachLinkCommand extends ClusterCommand {
    @Option(names = "--all-links", description = "Every link, one after the other.")
    boolean allLinks;

    record Result(Object json, Supplier<String> text) {}

    /** @param link null where there is only one */
    abstract Result run(Remote cluster, @Nullable String link) throws InterruptedException;

    /** Refuses the flags that make sense for one link only. */
    void checkAllLinks() {}

    @Override
    final boolean takesAllLinks() {
        return true;
    }

    @Override
    protected final void run(Remote cluster) throws InterruptedException {
        if (!allLinks) {
            Result result = run(cluster, options.link());
            output.result(result.json(), result.text());
            return;
        }
        options.checkNoLink();
        checkAllLinks();
        List<Result> results = new ArrayList<>();
        for (Link link : RegionFlip.links(cluster)) {
            Result result = attempt(cluster, link.name());
            results.add(new Result(
                    Json.TEXT.<ObjectNode>valueToTree(result.json()).put("link", link.name()),
                    () -> link.name() + ":\n" + result.text().get().indent(2)));
        }
        output.result(
                Map.of("links", results.stream().map(Result::json).toList()),
                () -> results.stream().map(result -> result.text().get()).collect(Collectors.joining()));
    }

    private Result attempt(Remote cluster, String link) throws InterruptedException {
        try {
            return run(cluster, link);
        } catch (Refusal | NoAnswer e) {
            failIf(true);
            Twinlog.Failure failure = Twinlog.explain(e);
            return new Result(failure, failure::error);
        }
    }
}
