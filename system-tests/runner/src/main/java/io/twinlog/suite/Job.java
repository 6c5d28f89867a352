package io.twinlog.suite;

import java.nio.file.Path;

/**
 * The lint, one test class or one case.
 *
 * @param name {@code lint}, a class's name without {@code io.twinlog.}, or a case's path
 * @param source the checkout, the class's module, or the case's script
 */
record Job(String name, Kind kind, Path source, Cost cost) {}
