package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonValue;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.twinlog.core.Call;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A rolling upgrade needs every call of the last release, with each of its fields. A line of the file is a type and its
 * members: {@code [T} is a list of T, {@code *T} a map to T, and {@code answer} what a call is answered with.
 */
class ProtocolTest {
    private static final Path LAST_RELEASE = Path.of("src/test/resources/protocol-6.txt");

    private final Map<String, List<String>> released = new HashMap<>();
    private final Set<String> lost = new TreeSet<>();
    private final Set<List<Object>> compared = new HashSet<>();

    @Test
    void everyCallOfTheLastReleaseKeepsItsShape() throws IOException {
        Map<String, Class<?>> calls = new ClassFileImporter()
                .importPackages("io.twinlog").stream()
                        .filter(type -> type.isRecord() && type.isAssignableTo(Call.class))
                        .collect(Collectors.toMap(JavaClass::getSimpleName, JavaClass::reflect));
        for (String line : Files.readAllLines(LAST_RELEASE)) {
            List<String> words = List.of(line.split(" "));
            released.put(words.get(0), words.subList(1, words.size()));
        }
        List<String> releasedCalls = released.keySet().stream()
                .filter(type -> released.get(type).stream().anyMatch(member -> member.startsWith("answer=")))
                .toList();
        for (String type : releasedCalls) {
            String name = type.substring(type.lastIndexOf('.') + 1);
            compare(name, type, calls.get(name));
        }

        assertThat(releasedCalls).hasSizeGreaterThan(50);
        assertThat(lost).isEmpty();
    }

    private void compare(String path, String was, Type is) {
        if (is instanceof ParameterizedType generic) {
            Type[] arguments = generic.getActualTypeArguments();
            boolean list = Collection.class.isAssignableFrom((Class<?>) generic.getRawType());
            if (was.startsWith(list ? "[" : "*")) {
                compare(path, was.substring(1), arguments[arguments.length - 1]);
                return;
            }
        }
        if (is instanceof Class<?> type && released.containsKey(was)) {
            if (compared.add(List.of(was, type))) {
                released.get(was).forEach(member -> compareMember(path, member, onTheWire(type)));
            }
        } else if (!(is instanceof Class<?> type && type.getSimpleName().equals(was))) {
            lost.add(path + " was " + was + " and is " + is);
        }
    }

    /** The methods of the agent's types name classes of the broker, which are not on this path. */
    private static Class<?> onTheWire(Class<?> type) {
        if (!type.getName().startsWith("io.twinlog.core.")) {
            return type;
        }

        return Stream.of(type.getDeclaredMethods())
                .filter(method -> method.isAnnotationPresent(JsonValue.class))
                .<Class<?>>map(Method::getReturnType)
                .findAny()
                .orElse(type);
    }

    private void compareMember(String path, String member, Class<?> type) {
        String[] parts = member.split("[:=]", -1);
        if (member.startsWith("answer=")) {
            Type answer = ((ParameterizedType) type.getGenericInterfaces()[0]).getActualTypeArguments()[0];
            compare(path + "'s answer", parts[1], answer);
        } else if (parts.length == 2 && type.isRecord()) {
            Type field = Stream.of(type.getRecordComponents())
                    .filter(component -> component.getName().equals(parts[0]))
                    .map(RecordComponent::getGenericType)
                    .findAny()
                    .orElse(null);
            compare(path + "." + parts[0], parts[1], field);
        } else if (!type.isEnum()
                || Stream.of(type.getEnumConstants())
                        .noneMatch(one -> ((Enum<?>) one).name().equals(member))) {
            lost.add(path + " lacks " + member);
        }
    }
}
