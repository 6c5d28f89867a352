package io.twinlog.agent.network;

import java.io.IOException;
import kafka.network.Processor;
import kafka.network.RequestChannel;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.network.KafkaChannel;
import org.apache.kafka.common.network.KafkaChannel.ChannelMuteEvent;
import org.apache.kafka.common.network.NetworkReceive;
import org.apache.kafka.network.Request;

/** The advice that joins Kafka's network threads to {@link Pipelining} and {@link Express}. */
final class NetworkAdvice {
    private NetworkAdvice() {}

    static final class Responses {
        @Advice.OnMethodEnter
        static void enter(@Advice.This Processor processor) {
            Pipelining.beforeResponses(processor);
        }
    }

    static final class Receives {
        @Advice.OnMethodEnter
        static void enter(@Advice.This Processor processor) throws IOException {
            Pipelining.beforeRequests(processor);
        }
    }

    static final class Enqueue {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.This RequestChannel channel, @Advice.Argument(0) Request request) {
            return Pipelining.keeps(request) || Express.takes(channel, request);
        }
    }

    static final class MuteEvent {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.Argument(0) String connection, @Advice.Argument(1) ChannelMuteEvent event) {
            return Pipelining.muteEvent(connection, event);
        }
    }

    static final class NoAnswer {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.This RequestChannel channel, @Advice.Argument(0) Request request) {
            return Pipelining.deferNoAnswer(channel, request);
        }
    }

    static final class Handshake {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(@Advice.This KafkaChannel channel, @Advice.Argument(0) NetworkReceive handshake) {
            return Pipelining.deferHandshake(channel, handshake);
        }

        @Advice.OnMethodExit
        @SuppressWarnings("UnusedVariable")
        static void exit(@Advice.Enter boolean deferred, @Advice.Return(readOnly = false) boolean begun) {
            begun |= deferred;
        }
    }

    static final class Close {
        @Advice.OnMethodEnter
        static void enter(@Advice.This KafkaChannel channel) {
            Pipelining.closed(channel);
        }
    }
}
