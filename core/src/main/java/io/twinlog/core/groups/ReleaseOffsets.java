package io.twinlog.core.groups;

import io.twinlog.core.Call;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Positions;

/**
 * To each broker whose copies leave a link: its coordinators have lowered every offset on them to these ends. If the link
 * is being deleted, they have also aborted the offsets that its transactions left open. From release 0.3.1.
 */
public record ReleaseOffsets(LinkVersion link, Positions ends) implements Call<Steps.Coordinated> {}
