package io.twinlog.agent.tiered;

import io.twinlog.core.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Knows which of this broker's calls of its remote store have failed lately, or take long. */
public final class StoreWatch {
    /** Several of Kafka's passes, each of which would try again. */
    private static final Duration REMEMBERED = Duration.ofMinutes(2);

    private final Set<Call> underWay = ConcurrentHashMap.newKeySet();
    private final Map<Subject, Failure> failures = new ConcurrentHashMap<>();

    enum Kind {
        UPLOAD("an upload", 60),
        READ("a read", 5),
        DELETE("a deletion", 10);

        private final String words;
        private final int slowSeconds;

        Kind(String words, int slowSeconds) {
            this.words = words;
            this.slowSeconds = slowSeconds;
        }
    }

    private record Subject(TopicPartition name, Kind kind) {
        @Override
        public String toString() {
            return kind.words + " of " + name;
        }
    }

    private record Failure(String cause, long nanos) {}

    public static final class Call {
        private final Subject subject;
        private final long beganNanos = System.nanoTime();

        private Call(Subject subject) {
            this.subject = subject;
        }

        private long seconds() {
            return Duration.ofNanos(System.nanoTime() - beganNanos).toSeconds();
        }
    }

    StoreWatch() {}

    Call begin(TopicPartition name, Kind kind) {
        Call call = new Call(new Subject(name, kind));
        underWay.add(call);
        return call;
    }

    /** Only the failure's class is kept, since a plug-in's message may hold an address with a signature. */
    void end(Call call, @Nullable Throwable failure) {
        underWay.remove(call);
        if (failure == null) {
            failures.remove(call.subject);
        } else {
            failures.put(
                    call.subject, new Failure(Futures.cause(failure).getClass().getSimpleName(), System.nanoTime()));
        }
    }

    void forgetOld() {
        failures.values().removeIf(failure -> System.nanoTime() - failure.nanos() > REMEMBERED.toNanos());
    }

    List<String> troubles(Predicate<TopicPartition> chosen) {
        return Stream.concat(
                        failures.entrySet().stream()
                                .filter(failed -> chosen.test(failed.getKey().name()))
                                .map(failed -> failed.getKey() + " failed with "
                                        + failed.getValue().cause()),
                        underWay.stream()
                                .filter(call -> chosen.test(call.subject.name())
                                        && call.seconds() >= call.subject.kind().slowSeconds)
                                .map(call -> call.subject + " has taken " + call.seconds() + " s"))
                .sorted()
                .toList();
    }
}
