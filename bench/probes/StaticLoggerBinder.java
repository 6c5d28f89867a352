package org.slf4j.impl;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.ILoggerFactory;
import org.slf4j.Logger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPLogger;

/**
 * Writes each request, answer and retry of a drill's probes, stock groups and transactional producers to the file
 * that {@code -Dtrace} names. Kafka's debug log of the other clients would slow the load, so this goes by thread.
 */
public final class StaticLoggerBinder {
    public static final String REQUESTED_API_VERSION = "1.6.99";

    private static final Pattern CLASSES = Pattern.compile(
            "NetworkClient|Metadata$|TransactionManager|Sender$|Coordinator|OffsetFetcher|OffsetsRequestManager|Membership");
    private static final Pattern THREADS = Pattern.compile("(^|drill-)(probe|transactor|group)-|consumer_background");
    private static final Pattern ERROR = Pattern.compile("[eE]rrorCode=[1-9]\\d*");
    private static final Pattern NOISE = Pattern.compile(
            "with header RequestHeader\\(|for request with header RequestHeader\\(|apiKey=\\w+, apiVersion=\\d+, clientId=[-\\w]+, "
                    + "|, headerVersion=\\d\\)|, (transactionalId|groupId)=[-\\w]+|throttleTimeMs=0, ");
    private static final int LONGEST = 280;
    private static final ThreadLocal<Boolean> TRACED =
            ThreadLocal.withInitial(() -> THREADS.matcher(Thread.currentThread().getName()).find());
    private static final StaticLoggerBinder SINGLETON = new StaticLoggerBinder();

    private final PrintStream out;

    private StaticLoggerBinder() {
        try {
            out = new PrintStream(new FileOutputStream(System.getProperty("trace"), true));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static StaticLoggerBinder getSingleton() {
        return SINGLETON;
    }

    public String getLoggerFactoryClassStr() {
        return getClass().getName();
    }

    public ILoggerFactory getLoggerFactory() {
        return name -> !CLASSES.matcher(name).find()
                ? NOPLogger.NOP_LOGGER
                : (Logger) Proxy.newProxyInstance(
                        Logger.class.getClassLoader(),
                        new Class<?>[] {Logger.class},
                        (proxy, method, arguments) -> call(name, method.getName(), arguments));
    }

    private Object call(String logger, String method, Object[] arguments) {
        if (method.startsWith("is")) {
            return !method.equals("isTraceEnabled") && TRACED.get();
        }
        if (arguments != null && arguments[0] instanceof String format && !method.equals("trace") && TRACED.get()
                && !format.contains("Updating last seen epoch")) {
            Object[] values = arguments.length == 2 && arguments[1] instanceof Object[] many
                    ? many
                    : Arrays.copyOfRange(arguments, 1, arguments.length);
            out.println(System.currentTimeMillis() + " "
                    + shorten(MessageFormatter.arrayFormat(format, values).getMessage()));
        }
        return logger;
    }

    /** The errors of a long answer are kept. */
    private static String shorten(String message) {
        String head = NOISE.matcher(message.substring(0, Math.min(message.length(), 2 * LONGEST)))
                .replaceAll("");
        return message.length() <= LONGEST
                ? head
                : head.substring(0, Math.min(head.length(), LONGEST)) + " ... "
                        + ERROR.matcher(message)
                                .results()
                                .map(MatchResult::group)
                                .collect(Collectors.groupingBy(error -> error, Collectors.counting()));
    }
}
