package io.twinlog.agent.controller;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.WriterPresence;
import io.twinlog.core.sync.Names;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.apache.kafka.common.errors.NotControllerException;
import org.apache.kafka.common.errors.PolicyViolationException;

/**
 * A deletion of a user or grant crosses from the standby too, so a tool that prunes the standby would lock production out.
 * Only an old writer takes one, while the new one is silent, and then not from a client that was told to make it there.
 */
final class StandbyDeletions {
    private static final String DENY_INSTEAD = " To end the access at once, add a denial, which any cluster takes.";

    private final RefusedChanges refused;
    private final LongSupplier nanos;
    private final WriterPresence presence = new WriterPresence();
    private final Map<String, Own> ownByPeer = new HashMap<>();

    /** @param link one that covers it; this cluster writes none that does */
    record Deletion(Permission permission, Link link) {
        String what() {
            return "remove " + permission;
        }
    }

    private record Own(UUID revision, Set<String> fingerprints) {}

    StandbyDeletions(RefusedChanges refused, LongSupplier nanos) {
        this.refused = refused;
        this.nanos = nanos;
    }

    /** For any thread. */
    synchronized ControllerCalls.OwnKnown hear(ControllerCalls.TellOfWriter call) {
        call.writers().forEach((link, word) -> presence.hear(link, word, nanos.getAsLong()));
        if (call.own() != null) {
            ownByPeer.put(call.peer(), new Own(call.ownRevision(), call.own()));
        }
        Own own = ownByPeer.get(call.peer());
        return new ControllerCalls.OwnKnown(own == null ? null : own.revision());
    }

    /** Throws unless all of one request's deletions may be made. */
    synchronized void check(List<Deletion> all, String principal) {
        List<Deletion> deletions = all.stream().filter(each -> !isOwn(each)).toList();
        if (deletions.isEmpty()) {
            return;
        }
        Link link = deletions.get(0).link();
        List<String> names =
                deletions.stream().map(each -> each.permission().toString()).toList();
        String what = "Cannot remove " + Names.some(names);
        boolean again = refused.mayLack(link, principal)
                || deletions.stream().anyMatch(each -> refused.has(each.link(), each.what(), principal));
        WriterPresence.Verdict verdict = again
                ? WriterPresence.Verdict.ANSWERS
                : presence.judge(link.spec().id(), List.of(principal, names), nanos.getAsLong());
        if (verdict == WriterPresence.Verdict.SILENT && link.phase() == Phase.FOLLOWING) {
            // Behind a cut line, nothing tells a tool from an operator, and production goes on.
            verdict = WriterPresence.Verdict.ANSWERS;
        }
        switch (verdict) {
            case SILENT -> {}
            case PENDING -> throw new NotControllerException(what + " yet: the writer is being asked.");
            case UNKNOWN ->
                throw new PolicyViolationException(
                        what + " now: no broker can tell whether the writer answers; try again." + DENY_INSTEAD);
            case ANSWERS -> {
                deletions.forEach(each -> refused.note(each.link(), each.what(), principal));
                refused.store();
                throw new PolicyViolationException(what + TopicGuard.notWriter(link) + DENY_INSTEAD);
            }
        }
    }

    /** The writer never had it, so it loses nothing. */
    private boolean isOwn(Deletion deletion) {
        Own own = ownByPeer.get(deletion.link().spec().peerClusterId());
        return own != null
                && own.fingerprints().contains(deletion.permission().entry().fingerprint());
    }
}
