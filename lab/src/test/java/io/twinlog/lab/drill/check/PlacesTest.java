package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.Story.PLAIN;
import static io.twinlog.lab.drill.check.Story.us;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Profiles;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Timeline.Fault;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Tear;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A member that commits every second reads the record at offset 5 at second 88, and again at 89, after the story's failover. */
class PlacesTest {
    private static final Client CLASSIC = new Client(Role.GROUP, 0);
    private static final Client INCREMENTAL = new Client(Role.GROUP, 1);

    private final Story story = new Story();

    private void readTwice(Client member) {
        story.store(story.send(PLAIN, Story.PRODUCER, 0, 5, 87.5));
        story.events.add(new Read(PLAIN, member, 5, 100, story.stored(PLAIN, 5).id(), 0, 0, us(89)));
        IntStream.range(0, 100).forEach(s -> story.events.add(new Committed(PLAIN, member, 0, us(s), us(s))));
    }

    private void loseCommits(int from, int until) {
        story.events.removeIf(event ->
                event instanceof Committed commit && commit.sentUs() > us(from) && commit.sentUs() < us(until));
    }

    @Test
    void onlyALapsedSessionExcusesAMemberOnTheConsumerProtocol() throws IOException {
        readTwice(INCREMENTAL);
        story.faults.add(new Fault("kill west", us(55), us(88), 0));
        loseCommits(60, 87);
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-1");
        loseCommits(55, 87);
        story.assertPasses();
    }

    @Test
    void aFailoverSendsAMemberBackOnceAndASwitchoverNever() throws IOException {
        story.events.add(
                new Read(PLAIN, INCREMENTAL, 4, 100, story.stored(PLAIN, 4).id(), 0, 0, us(50)));
        IntStream.range(0, 100).forEach(s -> story.events.add(new Committed(PLAIN, INCREMENTAL, 0, us(s), us(s))));
        story.assertPasses();
        story.step = Step.SWITCHOVER;
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-1");
        story.step = Step.FAILOVER;
        story.events.add(
                new Read(PLAIN, INCREMENTAL, 4, 100, story.stored(PLAIN, 4).id(), 0, 0, us(51)));
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-1");
    }

    @Test
    void theOtherLinksFailoverSendsBackOnlyItsOwnGroupsAndOnlyIfItIsLossy() throws IOException {
        story.step = Step.SWITCHOVER;
        story.events.add(
                new Read(PLAIN, INCREMENTAL, 4, 100, story.stored(PLAIN, 4).id(), 0, 0, us(50)));
        story.besides.add(besideUs(false));
        assertThat(wentBack()).isTrue();
        story.layout = new Layout(Profiles.parse(Story.PROFILE + "second_link = async"));
        assertThat(wentBack()).isFalse();
        Flip later = new Flip(
                Step.SWITCHOVER, Site.EAST, us(49.2), us(49.2), us(49.8), Map.of(), Map.of(), Map.of(), false, false);
        story.besides.add(later);
        assertThat(wentBack()).isTrue();
        story.besides.remove(later);
        story.besides.set(0, besideUs(true));
        assertThat(wentBack()).isTrue();
    }

    private static Flip besideUs(boolean lossless) {
        return new Flip(
                Step.FAILOVER, Site.WEST, us(47), us(47), us(49), Map.of(), Map.of(), Map.of(), lossless, false);
    }

    private boolean wentBack() throws IOException {
        return story.check().violations().stream()
                .anyMatch(broken -> broken.rule().equals("members-keep-place"));
    }

    @Test
    void aLapseLongAgoExcusesNothing() throws IOException {
        readTwice(INCREMENTAL);
        loseCommits(10, 50);
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-1");
    }

    @Test
    void aClassicMemberIsExcusedOnlyUntilItHasGotOverTheFault() throws IOException {
        readTwice(CLASSIC);
        story.faults.add(new Fault("pause west/201", us(65), us(70), 0));
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-0");
        loseCommits(65, 89);
        story.assertPasses();
        story.faults.set(0, new Fault("pause witness for 5000 ms", us(65), us(70), 0));
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-0");
    }

    @Test
    void aMemberMayGoBackOnlyIntoATear() throws IOException {
        readTwice(INCREMENTAL);
        story.faults.add(new Fault("unclean", us(80), us(90), us(85), Map.of(PLAIN, new Tear(6, 7, Set.of()))));
        story.assertBroken(Rule.MEMBERS_KEEP_PLACE, "group-1");
        story.faults.add(new Fault("unclean", us(80), us(90), us(85), Map.of(PLAIN, new Tear(5, 7, Set.of()))));
        story.assertPasses();
    }
}
