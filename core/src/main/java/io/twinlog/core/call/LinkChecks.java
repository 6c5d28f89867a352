package io.twinlog.core.call;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import java.util.List;

/** The calls that find out whether a link, or a change of it, would do harm. None changes anything. */
public interface LinkChecks {
    /** From the command line: runs every check of an alteration. */
    record PreviewAlter(Operator.AlterLink alter) implements Call<Preview> {}

    /** From the standby's driver to the writer's, which knows what is in use. */
    record PreviewForPeer(Link standby, Operator.AlterLink alter) implements Call<Preview> {}

    /**
     * @param changes each setting that would change, in words
     * @param inUse why applications would suffer from what the link would drop
     */
    record Preview(List<String> changes, List<String> addedTopics, List<String> droppedTopics, List<String> inUse) {}

    /** To each of the writer's brokers: which of the topics and groups that the new settings drop are in use there. */
    record FindUse(LinkSpec now, LinkSpec next) implements Call<Use> {}

    record Use(List<String> reasons) {}

    /** To any broker of the other cluster, which so learns the listener that it is reached on. */
    record CheckListeners(LinkSpec spec) implements Call<Done> {}
}
