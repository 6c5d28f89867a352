package io.twinlog.core.migration;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The operator's calls about a migration, which the driver serves. */
public interface MigrationCalls {
    record StartMigration(Migration.Choice choice, boolean dryRun) implements Call<Preview> {}

    /** @param notices what does not cross, and what is not promised */
    record Preview(List<String> topics, int partitions, long records, int groups, int acls, List<String> notices) {}

    /** @param measure whether to ask the source where its logs end */
    record DescribeMigration(boolean measure) implements Call<Status> {}

    /**
     * @param lagRecords null if it was not measured, or the source did not answer
     * @param timeLeftMs null while the lag is not seen to shrink
     * @param waitingFor what holds up the present step
     * @param failure why the last cut-over was given up
     * @param partitions empty until the topics are open
     * @param grown what the source has taken since
     * @param fenceMissing whether it could take more
     */
    record Status(
            Migration.Step state,
            List<String> source,
            Set<String> topics,
            @Nullable Long lagRecords,
            @Nullable Long timeLeftMs,
            @Nullable String waitingFor,
            @Nullable String failure,
            List<String> problems,
            List<String> notices,
            List<Cut> partitions,
            Set<String> abortedTransactions,
            @Nullable Long writePauseMs,
            List<Growth> grown,
            boolean fenceMissing) {}

    record Cut(String topic, int partition, long cutOffset) {}

    record Growth(String topic, int partition, long cutOffset, long sourceEnd) {}

    /**
     * @param producersStopped the operator's word, in place of the part of the fence that the source does not allow
     * @param transactionWaitMs how long open transactions get to end by themselves
     * @param timeoutMs how long one driver tries before the fence, and all together behind it
     */
    record OrderCutover(boolean producersStopped, long transactionWaitMs, long timeoutMs) implements Call<Done> {}

    /** @param sourceGone whether to delete the copies without hearing from the source */
    record AbortMigration(boolean sourceGone) implements Call<Done> {}

    /** Ends the watch on the source of a migration that is over. */
    record ForgetMigration() implements Call<Done> {}
}
