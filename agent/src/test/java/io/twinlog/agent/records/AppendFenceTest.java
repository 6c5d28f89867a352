package io.twinlog.agent.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.records.AppendFence.Turn;
import io.twinlog.core.NoAnswer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendFenceTest {
    private final AppendFence fence = new AppendFence();
    private final AppendFence.Sender sender = new AppendFence.Sender();

    @Test
    void anAppendThatWasGivenUpLandsBeforeItsRetryOrNever() {
        Turn late = givenUp(() -> {});
        assertThat(lands(late, 0)).isTrue();

        assertThat(lands(sender.send(0, turn -> turn), 0)).isTrue();

        assertThat(lands(late, 0)).isFalse();
        assertThat(lands(new AppendFence.Sender().send(0, turn -> turn), 0))
                .as("another broker's")
                .isTrue();
    }

    @Test
    void aLeaderThatReturnsTakesNoAppendOfItsEarlierTerm() {
        assertThat(lands(givenUp(() -> {}), 2)).isFalse();
    }

    @Test
    void appendsThatFailTogetherDoNotFenceEachOthersRetries() {
        List<Turn> retries = new ArrayList<>();
        givenUp(() -> {
            givenUp(() -> {});
            sender.send(0, retries::add);
        });
        sender.send(0, retries::add);

        assertThat(lands(retries.get(1), 0)).isTrue();
        assertThat(lands(retries.get(0), 0)).isTrue();
    }

    private Turn givenUp(Runnable meanwhile) {
        List<Turn> sent = new ArrayList<>();
        assertThatThrownBy(() -> sender.send(0, turn -> {
                    sent.add(turn);
                    meanwhile.run();
                    throw new NoAnswer("the line broke");
                }))
                .isInstanceOf(NoAnswer.class);
        return sent.get(0);
    }

    private boolean lands(Turn turn, int leaderEpoch) {
        try {
            fence.admit(turn, leaderEpoch);
            return true;
        } catch (NoAnswer refused) {
            return false;
        }
    }
}
