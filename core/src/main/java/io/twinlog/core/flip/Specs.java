package io.twinlog.core.flip;

import static java.util.Objects.requireNonNullElse;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Members;
import io.twinlog.core.link.NameFilter;
import java.util.List;
import java.util.UUID;

/** Builds, compares and checks a link's settings. */
final class Specs {
    /** A name must fit into its shadow topics' names. */
    private static final String NAME = "[A-Za-z0-9][A-Za-z0-9_-]{0,63}";

    private Specs() {}

    /** The same shared settings with one cluster's own addresses. */
    static LinkSpec seenFrom(LinkSpec shared, String peerClusterId, List<String> peerBootstrap, String witness) {
        return new LinkSpec(
                shared.name(),
                shared.id(),
                peerClusterId,
                peerBootstrap,
                witness,
                shared.topics(),
                shared.groups(),
                shared.principals(),
                shared.followingListeners(),
                shared.throttleBytesPerSecond(),
                shared.paused(),
                shared.failover(),
                shared.earlier(),
                shared.earlierGroups(),
                shared.transactionalIds());
    }

    static LinkSpec withPeer(LinkSpec spec, List<String> peerBootstrap) {
        return seenFrom(spec, spec.peerClusterId(), peerBootstrap, spec.witness());
    }

    static LinkSpec withTopics(LinkSpec spec, NameFilter topics) {
        return altered(
                spec, new Operator.AlterLink(spec.name(), topics, null, null, null, null, null, null, null, null));
    }

    static LinkSpec paused(LinkSpec spec, boolean paused) {
        return altered(
                spec, new Operator.AlterLink(spec.name(), null, null, null, null, null, null, null, null, paused));
    }

    static LinkSpec withMembersOf(LinkSpec spec, LinkSpec other) {
        return altered(
                spec,
                new Operator.AlterLink(
                        spec.name(), other.topics(), other.groups(), null, null, null, null, null, null, null));
    }

    /** The writer's settings, before the standby has said who it is. */
    static LinkSpec created(Operator.CreateLink create, UUID id) {
        return new LinkSpec(
                        checked(create.name()),
                        id,
                        "",
                        create.standbyBootstrap(),
                        create.witness(),
                        create.topics(),
                        create.groups(),
                        create.principals(),
                        create.followingListeners(),
                        Math.max(0, create.throttleBytesPerSecond()),
                        false)
                .withIds(create.transactionalIds())
                .with(SetFailoverPolicy.checked(requireNonNullElse(create.policy(), FailoverPolicy.DEFAULT)));
    }

    /** Another link with the same settings, and no names. */
    static LinkSpec sibling(LinkSpec of, String name, UUID id) {
        return Members.NONE.in(new LinkSpec(
                        checked(name),
                        id,
                        of.peerClusterId(),
                        of.peerBootstrap(),
                        of.witness(),
                        of.topics(),
                        of.groups(),
                        of.principals(),
                        of.followingListeners(),
                        of.throttleBytesPerSecond(),
                        false)
                .with(of.failover()));
    }

    private static String checked(String name) {
        if (!name.matches(NAME)) {
            throw new Refusal(
                    "'" + name
                            + "' cannot name a link; use up to 64 letters, digits, '-' and '_', starting with a letter or digit.");
        }
        return name;
    }

    static LinkSpec altered(LinkSpec spec, Operator.AlterLink alter) {
        long throttle = requireNonNullElse(alter.throttleBytesPerSecond(), spec.throttleBytesPerSecond());
        if (throttle < 0) {
            throw new Refusal("A throttle cannot be negative; give bytes a second, or 0 for none.");
        }
        return new LinkSpec(
                spec.name(),
                spec.id(),
                spec.peerClusterId(),
                spec.peerBootstrap(),
                requireNonNullElse(alter.witness(), spec.witness()),
                requireNonNullElse(alter.topics(), spec.topics()),
                requireNonNullElse(alter.groups(), spec.groups()),
                requireNonNullElse(alter.principals(), spec.principals()),
                requireNonNullElse(alter.followingListeners(), spec.followingListeners()),
                throttle,
                requireNonNullElse(alter.paused(), spec.paused()),
                spec.failover(),
                spec.earlier(),
                spec.earlierGroups(),
                requireNonNullElse(alter.transactionalIds(), spec.ids()));
    }

    /** The same request as the other cluster must read it. One new witness address stands for both. */
    static Operator.AlterLink forPeer(String link, Operator.AlterLink alter) {
        return new Operator.AlterLink(
                link,
                alter.topics(),
                alter.groups(),
                alter.principals(),
                alter.followingListeners(),
                null,
                alter.peerWitness() != null ? alter.peerWitness() : alter.witness(),
                alter.witness(),
                alter.throttleBytesPerSecond(),
                alter.paused(),
                alter.transactionalIds());
    }

    /** Whether two sides' settings differ, but only in what changes without disarming. */
    static boolean isTunedOtherwise(LinkSpec own, LinkSpec theirs) {
        return sameMembers(own, theirs)
                && !own.equals(seenFrom(theirs, own.peerClusterId(), own.peerBootstrap(), own.witness()));
    }

    static boolean gainsPrincipals(LinkSpec from, LinkSpec to) {
        return !to.principals().isWithin(from.principals());
    }

    static boolean sameMembers(LinkSpec one, LinkSpec other) {
        return one.topics().equals(other.topics()) && one.groups().equals(other.groups());
    }
}
