package io.twinlog.lab.drill.sample;

import java.io.IOException;
import java.util.Map;

/** Named numbers that only rise. */
interface Counters {
    Map<String, Long> read() throws IOException;
}
