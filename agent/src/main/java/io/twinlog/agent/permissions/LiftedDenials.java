package io.twinlog.agent.permissions;

import io.twinlog.agent.controller.PermissionNotes;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.permissions.Permission;
import io.twinlog.core.permissions.Reach;
import io.twinlog.core.sync.Names;
import java.util.List;
import org.apache.kafka.image.MetadataImage;

/** A linked name goes by the ACLs that both clusters share, so linking one would end a denial that only this cluster kept. */
public final class LiftedDenials {
    private LiftedDenials() {}

    public static void checkNoneEnds(LinkSpec next, MetadataImage image, String cluster) {
        Reach reach = ImportedAcls.reach(image);
        for (Permission denial : PermissionNotes.narrowed(
                PermissionNotes.stored(image), image.acls().acls().values())) {
            List<String> opened =
                    reach.wouldOpen(denial, next, image.topics().topicsByName().keySet());
            if (!opened.isEmpty()) {
                throw new Refusal("On cluster " + cluster + ", " + denial + " closes " + Names.some(opened)
                        + ". The other cluster has deleted that denial, so the link would end it;"
                        + " first add it again on " + cluster + " to keep it, or delete it there too.");
            }
        }
    }
}
