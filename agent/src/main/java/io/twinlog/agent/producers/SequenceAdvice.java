package io.twinlog.agent.producers;

import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.storage.internals.log.ProducerStateEntry;
import org.apache.kafka.storage.internals.log.VerificationStateEntry;

/** Skips Kafka's check of a batch's sequence number when {@link SequenceGaps} lets it cross a gap. */
final class SequenceAdvice {
    private SequenceAdvice() {}

    @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
    static boolean enter(
            @Advice.FieldValue("topicPartition") TopicPartition partition,
            @Advice.FieldValue("currentEntry") ProducerStateEntry last,
            @Advice.FieldValue("verificationStateEntry") VerificationStateEntry verification,
            @Advice.Argument(0) short epoch,
            @Advice.Argument(1) int firstSequence) {
        return SequenceGaps.crosses(partition, last, verification, epoch, firstSequence);
    }
}
