package io.twinlog.cli;

import io.twinlog.core.permissions.Ownership;
import java.util.List;
import picocli.CommandLine.Command;

@Command(
        name = "permissions",
        description = "List the users, ACLs, quotas and group settings that cross over, and which cluster owns each.",
        footer = "  twinlog permissions --bootstrap-server west-1:9092")
final class PermissionsCommand extends ClusterCommand {
    private static final int SHOWN = 200;

    @Override
    protected void run(Remote cluster) {
        Ownership.Owned owned = cluster.ask(new Ownership.ListPermissions(options.link()));
        output.result(owned, () -> text(owned));
    }

    private static String text(Ownership.Owned owned) {
        if (owned.permissions().isEmpty()) {
            return "No permission crosses over.";
        }
        return Text.table(
                owned.permissions(),
                SHOWN,
                one -> List.of(
                        one.kind(),
                        String.join(" ", one.key()),
                        one.owner().equals(owned.clusterId()) ? "this cluster" : one.owner(),
                        note(one)),
                "KIND",
                "NAME",
                "OWNER",
                "NOTE");
    }

    private static String note(Ownership permission) {
        if (permission.pending()) {
            return (permission.exists() ? "set" : "removed") + " here, and yet to cross";
        }
        if (permission.lifted()) {
            return "lifted for linked names";
        }
        return permission.narrowed() ? "only for names that are or were linked" : "";
    }
}
