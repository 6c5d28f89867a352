package io.twinlog.agent.sync;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.Deletion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.DeleteTopicsResponseData.DeletableTopicResult;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/** Kafka says that a linked topic is deleted once its {@link Deletion} is stored. That answer waits here until it is true. */
final class DeletionAnswers {
    private static final Duration PAUSE = Duration.ofMillis(25);

    private final LocalMetadata metadata;
    private final Loop loop;
    /** Oldest first. Only the loop uses it. */
    private final List<Answer> answers = new ArrayList<>();

    /** @param topic null if this broker had not heard of it when Kafka answered */
    private record Awaited(
            DeletableTopicResult result,
            Link link,
            @Nullable UUID topic) {}

    DeletionAnswers(LocalMetadata metadata, Loop loop) {
        this.metadata = metadata;
        this.loop = loop;
    }

    /** Puts an error in the answer for each topic that stays. */
    CompletableFuture<Void> await(DeleteTopicsResponse response) {
        LinkView view = metadata.seen().view();
        List<Awaited> awaited = new ArrayList<>();
        for (DeletableTopicResult result : response.data().responses()) {
            Link link = result.errorCode() == Errors.NONE.code() && result.name() != null
                    ? view.linkOfTopic(result.name())
                    : null;
            if (link != null) {
                awaited.add(new Awaited(result, link, topicOf(view, result)));
            }
        }
        if (awaited.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        Answer answer = new Answer(awaited);
        loop.execute(() -> begin(answer));
        return answer.ended;
    }

    /** The early versions of the answer have only its name. */
    private static @Nullable UUID topicOf(LinkView view, DeletableTopicResult result) {
        return Uuid.ZERO_UUID.equals(result.topicId()) ? named(view, result) : LinkView.id(result.topicId());
    }

    private static @Nullable UUID named(LinkView view, DeletableTopicResult result) {
        TopicImage topic = view.image().topics().getTopic(result.name());
        return topic == null ? null : LinkView.id(topic.id());
    }

    private void begin(Answer answer) {
        answers.add(answer);
        if (answers.size() == 1) {
            review();
        }
    }

    /** One timer for all, since hundreds of them would take the processor from the deletions. */
    private void review() {
        try {
            LinkView view = metadata.seen().view();
            // The limit is for a deletion that stands still, not for one in a queue that moves.
            boolean moved = false;
            for (Answer answer : answers) {
                moved |= answer.advances(view);
                if (moved) {
                    answer.movedNanos = loop.nanos();
                }
            }
            answers.removeIf(Answer::ends);
        } finally {
            if (!answers.isEmpty()) {
                loop.schedule(PAUSE, this::review);
            }
        }
    }

    private final class Answer {
        private final List<Awaited> awaited;
        private final CompletableFuture<Void> ended = new CompletableFuture<>();
        /** A place in the metadata log beyond the deletions. */
        private CompletableFuture<Long> stored = metadata.committedOffset();

        private long reviewedOffset = -1;
        private long movedNanos = loop.nanos();

        Answer(List<Awaited> awaited) {
            this.awaited = awaited;
        }

        boolean advances(LinkView view) {
            if (stored.isCompletedExceptionally()) {
                stored = metadata.committedOffset();
            }
            long offset = view.image().offset();
            if (offset != reviewedOffset
                    && offset >= stored.exceptionally(silence -> Long.MAX_VALUE).getNow(Long.MAX_VALUE)) {
                reviewedOffset = offset;
                return awaited.removeIf(each -> hasEnded(view, each));
            }
            return false;
        }

        boolean ends() {
            if (!awaited.isEmpty() && loop.nanos() - movedNanos <= Confirmations.LIMIT.toNanos()) {
                return false;
            }
            awaited.forEach(each -> fail(
                    each,
                    Errors.REQUEST_TIMED_OUT,
                    "The deletion is stored, and goes on once the standby has given up its copy."));
            ended.complete(null);
            return true;
        }
    }

    private static boolean hasEnded(LinkView view, Awaited awaited) {
        UUID present = named(view, awaited.result());
        if (present == null) {
            return true;
        }
        Link link = view.linkOfTopic(awaited.result().name());
        if (link != null
                && link.state().inOffice()
                && view.attachmentNames(link.name())
                        .contains(Deletion.ordered(link, present).key())) {
            return false;
        }
        if (awaited.topic() != null && !present.equals(awaited.topic())) {
            return true;
        }
        if (link != null
                && link.state().inOffice()
                && link.generation() == awaited.link().generation()
                && !ControllerCalls.Rename.fits(
                        view.partitions(awaited.result().name()).size())) {
            fail(
                    awaited,
                    Errors.POLICY_VIOLATION,
                    "The standby lacks part of it, and it has too many partitions for this cluster to keep a copy; try again, or exclude it from its link.");
        } else {
            // The client asks again, and so reaches the new writer.
            fail(awaited, Errors.NOT_CONTROLLER, "Its link changed before it was deleted; try again.");
        }
        return true;
    }

    private static void fail(Awaited awaited, Errors error, String message) {
        awaited.result().setErrorCode(error.code()).setErrorMessage(message);
    }
}
