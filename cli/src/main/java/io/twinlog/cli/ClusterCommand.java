package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.Links;
import picocli.CommandLine.Mixin;

/** A command that acts on one cluster. */
public abstract class ClusterCommand extends BaseCommand {
    @Mixin
    protected ClusterOptions options;

    protected abstract void run(Remote cluster) throws InterruptedException;

    boolean takesAllLinks() {
        return false;
    }

    @Override
    protected final void run() throws InterruptedException {
        Warmup.await();
        try (Remote cluster = options.connect()) {
            run(cluster);
        } catch (Refusal e) {
            String text = String.valueOf(e.getMessage());
            throw takesAllLinks() && text.startsWith(Links.SEVERAL) ? new Refusal(text + " Or give --all-links.") : e;
        }
    }
}
