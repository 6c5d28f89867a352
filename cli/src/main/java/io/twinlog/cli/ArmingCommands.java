package io.twinlog.cli;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.LinkInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Taking the standby out for maintenance, and putting it back. */
final class ArmingCommands {
    private ArmingCommands() {}

    @Command(
            name = "disarm",
            description =
                    "On the writer: need neither the standby nor the witness, and allow no flip, until 'link arm'.",
            footer = "  twinlog link disarm --bootstrap-server east-1:9092")
    static final class Disarm extends LinkCommands.Showing {
        @Option(
                names = "--vouch-peer-dead",
                description =
                        "Go on although the standby or the witness is silent, on your word that the standby is not promoted.")
        boolean vouchPeerDead;

        @Mixin
        Confirmation confirmation;

        @Override
        LinkInfo act(Remote cluster) {
            if (vouchPeerDead) {
                confirmation.ask("If the other cluster has been promoted, both will take writes. Disarm the link?");
            }
            return cluster.order(new Operator.DisarmLink(options.link(), vouchPeerDead));
        }
    }

    @Command(
            name = "arm",
            description = "On the writer: let the standby of a disarmed link be promoted again.",
            footer = "  twinlog link arm --bootstrap-server east-1:9092")
    static final class Arm extends LinkCommands.Showing {
        @Override
        LinkInfo act(Remote cluster) {
            return cluster.order(new Operator.ArmLink(options.link()));
        }
    }
}
