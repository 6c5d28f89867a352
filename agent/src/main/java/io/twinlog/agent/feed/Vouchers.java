package io.twinlog.agent.feed;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** A writer's word, in a stream's answer, that nothing of a link had passed its receipt when those records were read. */
public final class Vouchers {
    /** It follows those of {@link StreamField}. A stream does not name its link, so it has a number for each. */
    private static final int TAG = 0x747f;

    private Vouchers() {}

    /** @param view from after the read */
    static void put(FetchResponseData answer, LinkView view) {
        List<Link> links =
                view.links().stream().filter(link -> link.state().vouches()).toList();
        if (!links.isEmpty()) {
            ByteBuffer numbers = ByteBuffer.allocate(links.size() * Long.BYTES);
            links.forEach(link -> numbers.putLong(number(link)));
            answer.unknownTaggedFields().add(new RawTaggedField(TAG, numbers.array()));
        }
    }

    /** Whether it is for the period of holding from which the standby is level. */
    public static boolean has(FetchResponseData answer, Link standby) {
        for (RawTaggedField field : answer.unknownTaggedFields()) {
            ByteBuffer numbers = ByteBuffer.wrap(field.data());
            while (field.tag() == TAG && numbers.remaining() >= Long.BYTES) {
                if (numbers.getLong() == number(standby)) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long number(Link link) {
        UUID id = link.spec().id();
        long period = (long) link.generation() << Integer.SIZE
                | link.state().protection().sinceTerm();
        return id.getMostSignificantBits() ^ id.getLeastSignificantBits() ^ period;
    }
}
