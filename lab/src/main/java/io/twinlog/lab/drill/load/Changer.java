package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;

/** Raises a {@link Dial} over and over, and reads it before each change. A change that fails is given up for good. */
final class Changer extends Worker {
    /** Its events are filed as a {@link Bookmarker}'s are, and so need some partition. */
    private static final int FILED_UNDER = 0;

    private static final long PERIOD_MS = 500;
    private static final int CALL_LIMIT_MS = 2_000;

    /** A broker learns of a change after the controller has answered, and a frozen one much later. */
    private static final long STALE_US = 15 * Clock.SECOND_US;

    private final Dial dial;
    private final String name;
    private long counter;
    private long standing;

    Changer(Stage stage, Dial dial) {
        super(stage, new Client(Role.CHANGER, dial.ordinal()));
        this.dial = dial;
        this.name = stage.layout.kafkaName(client);
    }

    @Override
    void work() throws InterruptedException {
        Map<String, Object> settings = stage.settings(client);
        settings.putAll(Stage.TUNED);
        settings.putAll(Map.of("request.timeout.ms", CALL_LIMIT_MS, "default.api.timeout.ms", CALL_LIMIT_MS));
        try (Admin admin = Admin.create(settings)) {
            while (read(admin)) {
                change(admin);
                TimeUnit.MILLISECONDS.sleep(PERIOD_MS);
            }
        }
    }

    private boolean read(Admin admin) throws InterruptedException {
        long staleUntilUs = Long.MAX_VALUE;
        while (stage.producing) {
            long sentUs = Clock.nowUs();
            try {
                long shown = dial.read(admin, name);
                if (shown >= standing || sentUs > staleUntilUs) {
                    standing = shown;
                    stage.events.accept(new Fetched(FILED_UNDER, client, shown, sentUs, Clock.nowUs()));
                    return true;
                }
                staleUntilUs = Math.min(staleUntilUs, Clock.nowUs() + STALE_US);
            } catch (ExecutionException e) {
                requirePassing(e);
            }
            TimeUnit.MILLISECONDS.sleep(PERIOD_MS);
        }
        return false;
    }

    private void change(Admin admin) throws InterruptedException {
        counter++;
        long sentUs = Clock.nowUs();
        try {
            dial.set(admin, name, counter);
            standing = counter;
            ready = true;
            stage.events.accept(new Committed(FILED_UNDER, client, counter, sentUs, Clock.nowUs()));
        } catch (ExecutionException e) {
            stage.events.accept(new Unanswered(FILED_UNDER, client, counter, Clock.nowUs()));
            requirePassing(e);
        }
    }

    /** The client's own retry of a creation can meet the topic that it has made. */
    private static void requirePassing(ExecutionException failure) {
        if (!(failure.getCause() instanceof RetriableException || failure.getCause() instanceof TopicExistsException)) {
            throw new KafkaException(failure.getCause());
        }
    }
}
