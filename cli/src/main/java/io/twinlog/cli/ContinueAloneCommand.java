package io.twinlog.cli;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Operator.ContinueAlone;
import io.twinlog.core.call.Operator.LinkInfo;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "continue-alone",
        description = "Let a writer that has lost both its standby and the witness write again.",
        footer = "  twinlog continue-alone --bootstrap-server east-1:9092 --vouch-peer-dead")
final class ContinueAloneCommand extends ClusterCommand {
    @Option(names = "--vouch-peer-dead", description = "Your word that the other cluster is dead. Required.")
    boolean vouchPeerDead;

    @Mixin
    Confirmation confirmation;

    @Override
    protected void run(Remote cluster) {
        if (!vouchPeerDead) {
            throw new Refusal("If the other cluster has been promoted, continuing here gives two writers; "
                    + "make sure that it is dead, then add --vouch-peer-dead.");
        }
        confirmation.ask(() -> "If the other cluster has been promoted, both will take writes. Let " + cluster.name()
                + " continue alone?");
        LinkInfo info = cluster.order(new ContinueAlone(options.link()));
        output.result(
                LinkText.json(info, cluster),
                () -> "%s writes link '%s' alone, in generation %d."
                        .formatted(
                                cluster.subject(),
                                info.link().name(),
                                info.link().generation()));
    }
}
