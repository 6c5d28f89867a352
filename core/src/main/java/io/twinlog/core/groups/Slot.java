package io.twinlog.core.groups;

/** A partition as a group's offsets name it: by topic name, not by ID. */
public record Slot(String topic, int partition) {
    @Override
    public String toString() {
        return topic + "-" + partition;
    }
}
