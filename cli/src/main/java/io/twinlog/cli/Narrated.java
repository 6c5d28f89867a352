package io.twinlog.cli;

import java.io.IOException;
import java.io.UncheckedIOException;

/** A long command that tells what it is doing, with the time since it started. */
abstract class Narrated extends BaseCommand {
    private final long startNanos = System.nanoTime();

    abstract void perform() throws IOException, InterruptedException;

    final void narrate(String line) {
        output.progress("[%5.1f s] %s".formatted((System.nanoTime() - startNanos) / 1e9, line));
    }

    @Override
    protected final void run() throws InterruptedException {
        try {
            perform();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
