package io.twinlog.links;

import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.TestWatcher;

/** For cases that build on each other: once one has failed, the rest could only wait for their time limits. */
final class InOrder implements TestWatcher, ExecutionCondition {
    private boolean failed;

    @Override
    public void testFailed(ExtensionContext context, Throwable cause) {
        failed = true;
    }

    @Override
    public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
        return failed
                ? ConditionEvaluationResult.disabled("An earlier case failed.")
                : ConditionEvaluationResult.enabled(null);
    }
}
