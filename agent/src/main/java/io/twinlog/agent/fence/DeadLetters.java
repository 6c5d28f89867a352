package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import kafka.server.share.SharePartitionManager;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps writing a share group's dead letter to a linked topic. Kafka would give up after five refusals and archive the
 * record, although a pause of the link can outlast them.
 */
final class DeadLetters {
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final String TOPIC_SETTING = "errors.deadletterqueue.topic.name";
    private static final String WRITE = "enqueue";

    /** Null in Kafka 4.3, which has none of these types. */
    private static final @Nullable Field WRITER = writer();

    private static final @Nullable Method GROUP_OF_LETTER = groupOfLetter();

    private final Function<String, @Nullable Link> linkOfLetters;
    private final Predicate<Link> takesWrites;
    private final Loop loop;

    /** @param linkOfLetters by share group, the link of its dead-letter topic */
    DeadLetters(Function<String, @Nullable Link> linkOfLetters, Predicate<Link> takesWrites, Loop loop) {
        this.linkOfLetters = linkOfLetters;
        this.takesWrites = takesWrites;
        this.loop = loop;
    }

    /** No share partition exists yet. */
    static void install(Broker broker, Predicate<Link> takesWrites) {
        if (WRITER != null) {
            Loop loop = broker.threads().loop("dead-letters");
            new DeadLetters(group -> linkOfLetters(broker.view(), group), takesWrites, loop)
                    .wrap(broker.server().sharePartitionManager(), WRITER);
        }
    }

    private static @Nullable Field writer() {
        return Arrays.stream(SharePartitionManager.class.getDeclaredFields())
                .filter(field -> field.getType().getSimpleName().equals("ShareGroupDLQManager"))
                .findAny()
                .orElse(null);
    }

    private static @Nullable Method groupOfLetter() {
        for (Method method : WRITER == null ? new Method[0] : WRITER.getType().getMethods()) {
            if (method.getName().equals(WRITE)) {
                return Private.method(method.getParameterTypes()[0], "groupId");
            }
        }
        return null;
    }

    private static @Nullable Link linkOfLetters(LinkView view, String group) {
        String topic = view.image()
                .configs()
                .configMapForResource(new ConfigResource(ConfigResource.Type.GROUP, group))
                .get(TOPIC_SETTING);
        return topic == null ? null : view.linkOfTopic(topic);
    }

    private void wrap(SharePartitionManager shares, Field field) {
        field.setAccessible(true);
        Object kafkas = Private.get(field, shares, Object.class);
        Class<?> type = field.getType();
        Object patient = Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (self, method, given) -> {
            Supplier<Object> call = () -> Private.run(() -> method.invoke(kafkas, given));
            return method.getName().equals(WRITE)
                    ? write(groupOf(given[0]), () -> (CompletableFuture<?>) call.get())
                    : call.get();
        });
        Private.run(() -> {
            field.set(shares, patient);
            return patient;
        });
    }

    private static String groupOf(Object letter) {
        return (String)
                Private.run(() -> Objects.requireNonNull(GROUP_OF_LETTER).invoke(letter));
    }

    /** Never ends once the other cluster writes. The group's start then stays below the record, which is delivered there. */
    CompletableFuture<?> write(String group, Supplier<CompletableFuture<?>> attempt) {
        Link link = linkOfLetters.apply(group);
        if (link == null || !link.phase().writerSide()) {
            return attempt.get();
        }
        CompletableFuture<Void> written = new CompletableFuture<>();
        keepTrying(group, attempt, written);
        return written;
    }

    private void keepTrying(String group, Supplier<CompletableFuture<?>> attempt, CompletableFuture<Void> written) {
        Runnable again = () -> loop.schedule(PAUSE, () -> keepTrying(group, attempt, written));
        Link link = linkOfLetters.apply(group);
        if (link != null && !takesWrites.test(link)) {
            if (link.phase().writerSide()) {
                again.run();
            }
            return;
        }
        attempt.get().whenComplete((done, failure) -> {
            Link now = linkOfLetters.apply(group);
            if (failure == null) {
                written.complete(null);
            } else if (now != null && (!takesWrites.test(now) || mayPass(Futures.cause(failure)))) {
                again.run();
            } else {
                written.completeExceptionally(failure);
            }
        });
    }

    /** Kafka reports its last retry with a plain exception. */
    private static boolean mayPass(Throwable failure) {
        return failure instanceof KafkaException
                ? failure instanceof RetriableException
                : !(failure instanceof RuntimeException);
    }
}
