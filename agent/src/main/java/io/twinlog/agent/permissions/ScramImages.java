package io.twinlog.agent.permissions;

import java.util.HashMap;
import java.util.Map;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.image.ScramDelta;
import org.apache.kafka.image.ScramImage;
import org.apache.kafka.metadata.ScramCredentialData;

/**
 * Kafka drops a mechanism as soon as a deletion leaves it without users, and then loses the users that follow in the same
 * delta. A node that replays its whole log can so forget them all, and a deletion that crosses arms both clusters.
 */
public final class ScramImages {
    private ScramImages() {}

    public static ScramImage after(ScramDelta delta) {
        Map<ScramMechanism, Map<String, ScramCredentialData>> all =
                new HashMap<>(delta.image().mechanisms());
        delta.changes().forEach((mechanism, changes) -> {
            Map<String, ScramCredentialData> users = new HashMap<>(all.getOrDefault(mechanism, Map.of()));
            changes.forEach((user, credential) -> users.compute(user, (name, earlier) -> credential.orElse(null)));
            all.put(mechanism, users);
        });
        all.values().removeIf(Map::isEmpty);
        return new ScramImage(all);
    }

    @SuppressWarnings("UnusedVariable")
    static final class Apply {
        @Advice.OnMethodExit
        static void exit(@Advice.This ScramDelta delta, @Advice.Return(readOnly = false) ScramImage image) {
            image = after(delta);
        }
    }
}
