package io.twinlog.agent.sync;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.agent.links.Attachment;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.Inheritance;
import io.twinlog.core.sync.TopicSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * On a writer: its topics keep the old writer's defaults, so that a flip changes nothing for them, until the operator
 * changes that default here. They then follow it, as topics that set nothing do.
 */
final class InheritedDefaults {
    static final Duration REVIEW_EVERY = Duration.ofSeconds(2);
    private static final int SETTINGS_PER_CALL = 2_000;

    private final Broker broker;
    private final LocalMetadata metadata;

    /** To each broker. */
    record ReadDefaults() implements Call<Defaults> {}

    record Defaults(Map<String, String> values) {}

    InheritedDefaults(Broker broker, LocalMetadata metadata) {
        this.broker = broker;
        this.metadata = metadata;
        broker.calls().serve(ReadDefaults.class, Access.NODE, (call, caller) -> new Defaults(own()));
    }

    static Inheritance stored(LinkView view, Link link) {
        return view.attachment(link.name(), Inheritance.KEY, Inheritance.class).orElse(Inheritance.NONE);
    }

    /** Blocks. */
    void review() {
        LinkView view = broker.view();
        if (broker.isDriver() && view.protocol() >= ProtocolVersion.FOURTH) {
            view.links().stream()
                    .filter(link -> link.phase().takesWrites()
                            && !stored(view, link).defaults().isEmpty())
                    .forEach(link -> review(link, stored(view, link)));
        }
    }

    private void review(Link link, Inheritance stored) {
        Map<String, String> own = own();
        Inheritance next = stored.replacing(own);
        Set<String> outdated = next.outdatedBy(own);
        if (!outdated.isEmpty() && everyBrokerHas(own, outdated)) {
            remove(link, next, outdated);
            next = next.without(outdated);
        }
        if (!next.equals(stored)) {
            Attachment.store(broker, link, Inheritance.KEY, next);
        }
    }

    /** During a rolling restart, a broker with the earlier default could delete what the others keep. */
    private boolean everyBrokerHas(Map<String, String> own, Set<String> keys) {
        return broker.liveBrokers().containsAll(broker.registeredBrokers())
                && metadata.askEveryBroker(new ReadDefaults()).stream()
                        .allMatch(theirs -> keys.stream()
                                .allMatch(key -> Objects.equals(
                                        own.get(key), theirs.values().get(key))));
    }

    private void remove(Link link, Inheritance inheritance, Set<String> keys) {
        LocalMetadata.Seen seen = metadata.current();
        List<TopicSpec> topics = inheritance
                .mark(
                        metadata.catalog(seen.image(), link.spec()::coversTopic),
                        WriterCatalog.promoted(seen.view(), link)::contains)
                .topics();
        List<ControllerCalls.Setting> settings = topics.stream()
                .flatMap(topic -> topic.inherited().stream()
                        .filter(keys::contains)
                        .map(key -> new ControllerCalls.Setting(
                                topic.name(),
                                key,
                                Objects.requireNonNull(topic.settings().get(key)))))
                .toList();
        for (int from = 0; from < settings.size(); from += SETTINGS_PER_CALL) {
            metadata.change(new ControllerCalls.RemoveSettings(
                    link.at(), settings.subList(from, Math.min(settings.size(), from + SETTINGS_PER_CALL))));
        }
    }

    private Map<String, String> own() {
        return metadata.defaults(metadata.seen().image());
    }
}
