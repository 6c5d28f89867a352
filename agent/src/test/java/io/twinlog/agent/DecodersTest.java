package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.twinlog.core.Call;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.producers.Marking;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Malformed;
import io.twinlog.core.store.Packet;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Damages every call, answer and stored record. Calls are found on the class path, so a new one is covered at once. */
class DecodersTest {
    private static final int TRIES = 200;

    static Stream<Class<?>> types() {
        Stream<Class<?>> calls = new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests()).importPackages("io.twinlog").stream()
                        .filter(type -> type.isRecord() && type.isAssignableTo(Call.class))
                        .map(JavaClass::reflect)
                        .flatMap(call -> Stream.of(call, answerOf(call)));
        return Stream.of(calls, StoredFormatsTest.types(), Stream.<Class<?>>of(Envelope.class, Reply.class))
                .flatMap(types -> types)
                .distinct()
                .sorted(Comparator.comparing(Class::getName));
    }

    private static Class<?> answerOf(Class<?> call) {
        return Stream.of(call.getGenericInterfaces())
                .flatMap(type -> type instanceof ParameterizedType generic && generic.getRawType() == Call.class
                        ? Stream.of((Class<?>) generic.getActualTypeArguments()[0])
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
    }

    @Test
    void theCallsOfTheCoreAndOfTheAgentAreFound() {
        assertThat(types().map(Class::getSimpleName))
                .contains("AskWitness", "CommitLink", "DescribeSources", "Described");
    }

    @ParameterizedTest
    @MethodSource("types")
    void aValueSurvivesAndItsDamagedBytesGiveAValueOrAClearError(Class<?> type) {
        Random random = new Random(type.getSimpleName().hashCode());
        Object value = new Specimens(random).of(type);
        byte[] packet = Packet.write(value);
        byte[] text = Json.write(value).getBytes(UTF_8);

        assertThat(Json.write(Packet.read(packet, type))).isEqualTo(Json.write(value));
        assertThat(Json.write(Json.read(Json.write(value), type))).isEqualTo(Json.write(value));
        for (int i = 0; i < TRIES; i++) {
            assertReadsOrRefuses(type, () -> Packet.read(damaged(packet, random), type));
            assertReadsOrRefuses(type, () -> Json.read(new String(damaged(text, random), UTF_8), type));
        }
    }

    /** A body of 2 GiB and of 2^63 bytes, a type of 2 GiB, and a list of four billion, each with nothing behind it. */
    @ParameterizedTest
    @ValueSource(
            strings = {"64626f64795a7fffffff", "64626f64795b7fffffffffffffff", "64747970657a7fffffff", "61789affffffff"
            })
    void aLengthThatLiesIsRefusedWithoutTakingTheMemory(String field) {
        assertThatThrownBy(() -> Packet.read(HexFormat.of().parseHex("01bf" + field), Envelope.class))
                .isInstanceOf(Malformed.class);
    }

    @Test
    void endlessNestingIsRefused() {
        byte[] nested = HexFormat.of().parseHex("01bf6178" + "9f".repeat(1_000_000));

        assertThatThrownBy(() -> Packet.read(nested, Envelope.class)).isInstanceOf(Malformed.class);
        assertThatThrownBy(() -> Json.read("{\"x\":" + "[".repeat(1_000_000), Link.class))
                .isInstanceOf(Malformed.class);
    }

    @Test
    void damagedSettingsGiveLinksOrAClearError() {
        Random random = new Random(1);
        Map<String, String> whole = new TreeMap<>();
        for (int i = 0; i < 2; i++) {
            Link link = (Link) new Specimens(random).of(Link.class);
            whole.putAll(StateCodec.changes(Map.of(), link.name(), Map.of("", Json.write(link), "cuts", "{}")));
        }
        assertThat(StateCodec.links(whole)).hasSize(2);
        for (int i = 0; i < 20 * TRIES; i++) {
            Map<String, String> settings = new TreeMap<>();
            whole.forEach((key, value) -> settings.put(sometimesDamaged(key, random), sometimesDamaged(value, random)));
            assertReadsOrRefuses(Link.class, () -> StateCodec.links(settings));
        }
    }

    @Test
    void onlyAStartTimeWithTheSignatureIsAMarkOfATransactionalId() {
        Random random = new Random(2);
        for (int i = 0; i < 100 * TRIES; i++) {
            long startTime = random.nextLong();
            Marking mark = Marking.decode(startTime);
            assertThat(mark != null).isEqualTo(startTime >>> 56 == 0xA7);
            assertThat(mark == null || mark.equals(Marking.decode(mark.encode())))
                    .isTrue();
        }
    }

    private static void assertReadsOrRefuses(Class<?> type, Supplier<Object> decoder) {
        try {
            assertThat(decoder.get()).isNotNull();
        } catch (Malformed e) {
            assertThat(e).hasMessageStartingWith("Cannot read a " + type.getSimpleName() + ": ");
        }
    }

    private static String sometimesDamaged(String text, Random random) {
        return random.nextInt(4) > 0 ? text : new String(damaged(text.getBytes(UTF_8), random), UTF_8);
    }

    /** Cut short, lengthened, or with a few bits, bytes or runs changed. */
    private static byte[] damaged(byte[] whole, Random random) {
        byte[] bytes =
                Arrays.copyOf(whole, random.nextInt(4) > 0 ? whole.length : random.nextInt(whole.length * 2) + 1);
        for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
            int at = random.nextInt(bytes.length);
            int from = random.nextInt(bytes.length);
            switch (random.nextInt(3)) {
                case 0 -> bytes[at] = (byte) (bytes[at] ^ 1 << random.nextInt(8));
                case 1 -> bytes[at] = (byte) random.nextInt();
                default -> System.arraycopy(bytes, from, bytes, at, random.nextInt(bytes.length - Math.max(at, from)));
            }
        }
        return bytes;
    }
}
