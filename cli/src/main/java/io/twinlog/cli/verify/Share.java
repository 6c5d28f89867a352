package io.twinlog.cli.verify;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** One of several parts into which the partitions fall. It goes by their names alone, so every machine agrees. */
public record Share(int number, int of) {
    boolean has(TopicPartition partition) {
        return Math.floorMod((long) partition.topic().hashCode() + partition.partition(), of) == number - 1;
    }

    public static final class Converter implements ITypeConverter<Share> {
        @Override
        public Share convert(String text) {
            Matcher parts =
                    Pattern.compile("([1-9][0-9]{0,4})/([1-9][0-9]{0,4})").matcher(text);
            if (!parts.matches() || Integer.parseInt(parts.group(1)) > Integer.parseInt(parts.group(2))) {
                throw new TypeConversionException("'" + text + "' is not a share, such as 1/4 or 4/4");
            }
            return new Share(Integer.parseInt(parts.group(1)), Integer.parseInt(parts.group(2)));
        }
    }
}
