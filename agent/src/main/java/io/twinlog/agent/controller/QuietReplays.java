package io.twinlog.agent.controller;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.Private;
import java.lang.reflect.Field;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import org.apache.kafka.controller.ConfigurationControlManager;
import org.slf4j.Logger;

/** Keeps Kafka from logging a line for each piece of Twinlog's state, which would be hundreds of megabytes a day. */
public final class QuietReplays {
    private static final Field LOG = Private.field(ConfigurationControlManager.class, "log");

    private QuietReplays() {}

    public static void install(ConfigurationControlManager settings) {
        Logger stock = (Logger) Private.run(() -> LOG.get(settings));
        Object quiet = Proxy.newProxyInstance(
                Logger.class.getClassLoader(),
                new Class<?>[] {Logger.class},
                (proxy, method, arguments) -> method.getName().equals("info") && namesState(arguments)
                        ? null
                        : Private.run(() -> method.invoke(stock, arguments)));
        Private.run(() -> {
            LOG.set(settings, quiet);
            return quiet;
        });
    }

    private static boolean namesState(Object[] arguments) {
        return Arrays.stream(arguments)
                .anyMatch(argument ->
                        argument instanceof Object[] more ? namesState(more) : LinkView.STATE.equals(argument));
    }
}
