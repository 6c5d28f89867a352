package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Outline;
import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.network.Request;

/** Holds the answer to a read that was sent straight to a controller, while it shows a change that has not crossed. */
final class DirectReads {
    private static final long LIMIT_SECONDS = 60;
    private static final Executor LATER = CompletableFuture.delayedExecutor(250, TimeUnit.MILLISECONDS);

    private volatile MetadataImage latest = MetadataImage.EMPTY;

    static boolean includes(ApiKeys api) {
        return api == ApiKeys.DESCRIBE_CONFIGS || api == ApiKeys.DESCRIBE_ACLS;
    }

    /** Before Kafka answers from it. */
    void see(MetadataImage image) {
        latest = image;
    }

    CompletableFuture<Done> await(Request request) {
        CompletableFuture<Done> crossed = new CompletableFuture<Done>().orTimeout(LIMIT_SECONDS, TimeUnit.SECONDS);
        review(request, crossed);
        return crossed;
    }

    private void review(Request request, CompletableFuture<Done> crossed) {
        MetadataImage image = latest;
        if (StateCodec.links(image.configs().configMapForResource(LinkView.STATE)).stream()
                .filter(link -> link.spec().synchronous() && link.phase().writerSide())
                .noneMatch(link -> differs(request, image, link))) {
            crossed.complete(Done.DONE);
        } else if (!crossed.isDone()) {
            LATER.execute(() -> review(request, crossed));
        }
    }

    private static boolean differs(Request request, MetadataImage image, Link link) {
        Outline stored = Outline.stored(image, link);
        Outline present = Outline.of(image, link.spec());
        Stream<String> asked = request.body() instanceof DescribeConfigsRequest settings
                ? settings.data().resources().stream()
                        .flatMap(each -> Outline.sourcesOf(new ConfigResource(
                                ConfigResource.Type.forId(each.resourceType()), each.resourceName())))
                        .map(Outline::key)
                : Stream.of(Outline.ACLS);
        return asked.anyMatch(key -> stored.differs(present, key));
    }
}
