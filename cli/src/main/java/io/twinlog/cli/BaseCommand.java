package io.twinlog.cli;

import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;

/** What every command has: {@code --json}, and an exit status. A {@code Refusal} ends one with status 1. */
public abstract class BaseCommand implements Callable<Integer> {
    @Mixin
    protected Output output;

    private int status = Twinlog.DONE;

    protected abstract void run() throws InterruptedException;

    /** Ends with status 1 although there is a result to print. */
    protected final void failIf(boolean failed) {
        status = failed ? Twinlog.FAILED : status;
    }

    @Override
    public final Integer call() throws InterruptedException {
        run();
        return status;
    }
}
