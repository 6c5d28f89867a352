package io.twinlog.frameworks;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.cli.ConnectDistributed;
import org.apache.kafka.connect.storage.StringConverter;

/**
 * A Connect worker with an exactly-once source. As an operator's tool would, it keeps asking the worker to restart failed
 * tasks. Each such request writes to the config topic, and it prints {@code configured} or {@code refused}. It prints
 * {@code restarted} if a task had failed.
 */
final class ConnectApplication {
    private static final long PAUSE_MS = 1000;

    /** A task shows as failed until it has started again, and another restart would stop it. */
    private static final long RESTART_MS = 10_000;

    private static final int FIRST_ERROR = 300;

    private final Job job;
    private final HttpClient http = HttpClient.newHttpClient();

    ConnectApplication(Job job) {
        this.job = job;
    }

    void run() throws IOException, InterruptedException {
        URI worker = new ConnectDistributed().startConnect(settings()).rest().serverUrl();
        String connector = "/connectors/" + job.name();
        String definition = "{\"connector.class\": \"" + Numbers.class.getName() + "\"}";
        while (send("PUT", worker.resolve(connector + "/config"), definition).statusCode() >= FIRST_ERROR) {
            Thread.sleep(PAUSE_MS);
        }
        while (true) {
            Thread.sleep(PAUSE_MS);
            var answer = send("POST", worker.resolve(connector + "/restart?includeTasks=true&onlyFailed=true"), "");
            Job.say(answer.statusCode() < FIRST_ERROR ? "configured" : "refused", answer.body());
            if (answer.body().contains("RESTARTING")) {
                Job.say("restarted", job.name());
                Thread.sleep(RESTART_MS);
            }
        }
    }

    private HttpResponse<String> send(String method, URI to, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(to)
                .header("Content-Type", "application/json")
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }

    private Map<String, String> settings() {
        Map<String, String> settings = new HashMap<>(Map.of(
                "bootstrap.servers", job.bootstrapServers(),
                "group.id", job.name(),
                "exactly.once.source.support", "enabled",
                "key.converter", StringConverter.class.getName(),
                "value.converter", StringConverter.class.getName(),
                "plugin.discovery", "service_load",
                "listeners", "http://127.0.0.1:0"));
        for (String store : new String[] {"config", "offset", "status"}) {
            settings.put(store + ".storage.topic", job.name() + "-" + store);
            settings.put(store + ".storage.replication.factor", "1");
        }
        return settings;
    }
}
