package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The calls of the command line, to any broker of the cluster acted on. A null link name means the only link. The
 * JSON that commands print is these answers in snake case.
 */
public interface Operator {
    /**
     * To the cluster that will write.
     *
     * @param standbyBootstrap where this cluster reaches the standby
     * @param writerBootstrap where the standby reaches this cluster
     * @param standbyWitness where the standby reaches the witness
     * @param policy null before release 0.5.1, whose command sets it in a second call
     */
    record CreateLink(
            String name,
            List<String> standbyBootstrap,
            List<String> writerBootstrap,
            String witness,
            String standbyWitness,
            NameFilter topics,
            NameFilter groups,
            NameFilter principals,
            List<String> followingListeners,
            boolean dryRun,
            long throttleBytesPerSecond,
            boolean discardDifferences,
            boolean dropInUse,
            boolean producersRestarted,
            @Nullable FailoverPolicy policy,
            @Nullable NameFilter transactionalIds)
            implements Call<LinkInfo> {}

    record LinkInfo(Link link, List<LocalCluster.Topic> topics) {}

    record ListLinks() implements Call<Store.Links> {}

    record DescribeLink(@Nullable String link) implements Call<LinkInfo> {}

    record LocatePeer(String link) implements Call<PeerAddresses> {}

    /** @param brokers the other cluster's, as they were last learned through the link's addresses */
    record PeerAddresses(List<String> brokers) {}

    /** Each null leaves a setting as it is. Addresses change on this cluster, the rest on both. */
    record AlterLink(
            @Nullable String link,
            @Nullable NameFilter topics,
            @Nullable NameFilter groups,
            @Nullable NameFilter principals,
            @Nullable List<String> followingListeners,
            @Nullable List<String> peerBootstrap,
            @Nullable String witness,
            @Nullable String peerWitness,
            @Nullable Long throttleBytesPerSecond,
            @Nullable Boolean paused,
            @Nullable NameFilter transactionalIds)
            implements Call<LinkInfo> {
        public AlterLink(
                @Nullable String link,
                @Nullable NameFilter topics,
                @Nullable NameFilter groups,
                @Nullable NameFilter principals,
                @Nullable List<String> followingListeners,
                @Nullable List<String> peerBootstrap,
                @Nullable String witness,
                @Nullable String peerWitness,
                @Nullable Long throttleBytesPerSecond,
                @Nullable Boolean paused) {
            this(
                    link,
                    topics,
                    groups,
                    principals,
                    followingListeners,
                    peerBootstrap,
                    witness,
                    peerWitness,
                    throttleBytesPerSecond,
                    paused,
                    null);
        }
    }

    /**
     * To the writer: gives the link to a cluster that has lost it. A null address stays as it was.
     *
     * @param writerBootstrap where the standby reaches this cluster
     */
    record ReplaceStandby(
            @Nullable String link,
            @Nullable List<String> standbyBootstrap,
            List<String> writerBootstrap,
            @Nullable String standbyWitness,
            boolean vouchPeerDead,
            boolean producersRestarted)
            implements Call<LinkInfo> {
        public ReplaceStandby(
                @Nullable String link,
                @Nullable List<String> standbyBootstrap,
                List<String> writerBootstrap,
                @Nullable String standbyWitness,
                boolean vouchPeerDead) {
            this(link, standbyBootstrap, writerBootstrap, standbyWitness, vouchPeerDead, false);
        }
    }

    /** @param acceptLoss whether the standby's copy may lose confirmed commits, or keep parts of transactions */
    record DeleteLink(@Nullable String link, boolean vouchPeerDead, boolean acceptLoss) implements Call<Done> {
        public DeleteLink(@Nullable String link, boolean vouchPeerDead) {
            this(link, vouchPeerDead, false);
        }
    }

    /** To the standby: drops its copy of a topic that the writer deleted, and copies the new one if there is one. */
    record AcceptDeletion(@Nullable String link, String topic) implements Call<Done> {}

    /** To a writer that was restored from a backup: its records stand, and the standby drops what it has beyond them. */
    record AcceptRestore(@Nullable String link) implements Call<Done> {}

    /**
     * Starts a flip, or joins the one under way.
     *
     * @param startMs how long the command's process took to start, for the report
     * @param connectMs how long it then took to reach a broker
     * @param abortOpenTransactions whether a switchover aborts what is open, as a failover does
     * @param deposeLiveWriter whether a failover goes ahead although the writer is renewing its lease
     * @param id the same in each repetition by one command, so that a switchover that ran out of time stays given up
     * @param acceptLoss whether a failover of a synchronous link goes ahead although it may not be lossless
     */
    record StartFlip(
            @Nullable String link,
            FlipReport.Kind kind,
            boolean dryRun,
            long timeoutMs,
            boolean vouchPeerDead,
            long startMs,
            long connectMs,
            boolean abortOpenTransactions,
            boolean deposeLiveWriter,
            @Nullable UUID id,
            boolean acceptLoss,
            boolean allLinks)
            implements Call<Progress> {
        public StartFlip(
                @Nullable String link, FlipReport.Kind kind, boolean dryRun, long timeoutMs, boolean vouchPeerDead) {
            this(link, kind, dryRun, timeoutMs, vouchPeerDead, 0, 0, false, false, null, false, false);
        }

        public StartFlip after(long startedMs, long connectedMs) {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startedMs,
                    connectedMs,
                    abortOpenTransactions,
                    deposeLiveWriter,
                    id,
                    acceptLoss,
                    allLinks);
        }

        public StartFlip abortingOpenTransactions(boolean abort) {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startMs,
                    connectMs,
                    abort,
                    deposeLiveWriter,
                    id,
                    acceptLoss,
                    allLinks);
        }

        public StartFlip acceptingLoss(boolean accept) {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startMs,
                    connectMs,
                    abortOpenTransactions,
                    deposeLiveWriter,
                    id,
                    accept,
                    allLinks);
        }

        public StartFlip withId(UUID command) {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startMs,
                    connectMs,
                    abortOpenTransactions,
                    deposeLiveWriter,
                    command,
                    acceptLoss,
                    allLinks);
        }

        public StartFlip deposingLiveWriter(boolean depose) {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startMs,
                    connectMs,
                    abortOpenTransactions,
                    depose,
                    id,
                    acceptLoss,
                    allLinks);
        }

        /** As one of the orders that a command gives for all of a cluster's links. */
        public StartFlip withTheRest() {
            return new StartFlip(
                    link,
                    kind,
                    dryRun,
                    timeoutMs,
                    vouchPeerDead,
                    startMs,
                    connectMs,
                    abortOpenTransactions,
                    deposeLiveWriter,
                    id,
                    acceptLoss,
                    true);
        }
    }

    /** Waits briefly for news of a flip. It is refused if the flip was given up. */
    record FollowFlip(String link, FlipReport.Kind kind, int generation) implements Call<Progress> {}

    /**
     * @param generation the generation that the flip leads to
     * @param report null until it is done
     * @param leftBehind in the answer to the order, the topics that it takes out of the link, since their first copy has not ended
     */
    record Progress(
            String link,
            int generation,
            String activity,
            @Nullable FlipReport report,
            List<String> leftBehind) {
        public Progress {
            leftBehind = Objects.requireNonNullElse(leftBehind, List.of());
        }

        public Progress(String link, int generation, String activity, @Nullable FlipReport report) {
            this(link, generation, activity, report, List.of());
        }

        public Progress leaving(List<String> topics) {
            return new Progress(link, generation, activity, report, topics);
        }
    }

    record ContinueAlone(@Nullable String link) implements Call<LinkInfo> {}

    /** To the writer: it then needs nobody, and the standby cannot be promoted. */
    record DisarmLink(@Nullable String link, boolean vouchPeerDead) implements Call<LinkInfo> {}

    record ArmLink(@Nullable String link) implements Call<LinkInfo> {}

    /** Answers both {@code status} and {@code check}. */
    record Status(@Nullable String link) implements Call<LinkStatus> {}

    /** @param link null for every link */
    record ReadHistory(@Nullable String link) implements Call<Events> {}

    record Events(List<Event> events) {}
}
