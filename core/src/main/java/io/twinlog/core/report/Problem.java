package io.twinlog.core.report;

/**
 * Something that an operator should know.
 *
 * @param code a stable word for monitors
 * @param blocking whether it makes {@code check} fail
 */
public record Problem(String code, boolean blocking, String text, String remedy) {}
