package io.twinlog.cli;

import picocli.CommandLine.Mixin;

/** A command that acts on one cluster. */
public abstract class ClusterCommand extends BaseCommand {
    @Mixin
    protected ClusterOptions options;

    protected abstract void run(Remote cluster) throws InterruptedException;

    @Override
    protected final void run() throws InterruptedException {
        Warmup.await();
        try (Remote cluster = options.connect()) {
            run(cluster);
        }
    }
}
