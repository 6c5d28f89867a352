package io.twinlog.agent;

import io.twinlog.core.call.ClusterNames.NameClusters;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Makes a random value of any type that is sent or stored, with every field filled in. */
final class Specimens {
    private final Random random;
    private final Map<Type, Supplier<Object>> plain = new HashMap<>();

    Specimens(Random random) {
        this.random = random;
        both(boolean.class, Boolean.class, random::nextBoolean);
        both(short.class, Short.class, () -> (short) random.nextInt());
        both(int.class, Integer.class, () -> random.nextInt() >> random.nextInt(32));
        both(long.class, Long.class, () -> random.nextLong() >> random.nextInt(64));
        both(double.class, Double.class, random::nextDouble);
        plain.put(String.class, () -> "n\u00e9" + random.nextInt(1000));
        // It refuses names that are not ASCII.
        plain.put(
                NameClusters.class,
                () -> new NameClusters("n\u00e9", "a" + random.nextInt(1000), "b" + random.nextInt(1000)));
        plain.put(UUID.class, () -> new UUID(random.nextLong(), random.nextLong()));
        plain.put(byte[].class, () -> {
            byte[] bytes = new byte[random.nextInt(40)];
            random.nextBytes(bytes);
            return bytes;
        });
    }

    private void both(Type primitive, Type boxed, Supplier<Object> value) {
        plain.put(primitive, value);
        plain.put(boxed, value);
    }

    Object of(Type type) {
        if (plain.containsKey(type)) {
            return plain.get(type).get();
        }
        if (type instanceof ParameterizedType generic) {
            Type[] parts = generic.getActualTypeArguments();
            if (generic.getRawType() == Map.class) {
                return Map.of(of(parts[0]), of(parts[1]));
            }
            return generic.getRawType() == Set.class ? Set.of(of(parts[0])) : List.of(of(parts[0]), of(parts[0]));
        }
        Class<?> kind = (Class<?>) type;
        try {
            return kind.isEnum() ? kind.getEnumConstants()[random.nextInt(kind.getEnumConstants().length)] : made(kind);
        } catch (ReflectiveOperationException e) {
            throw new IllegalArgumentException("Cannot make a " + type, e);
        }
    }

    private Object made(Class<?> kind) throws ReflectiveOperationException {
        Constructor<?> constructor = kind.isRecord()
                ? kind.getDeclaredConstructor(Stream.of(kind.getRecordComponents())
                        .map(RecordComponent::getType)
                        .toArray(Class[]::new))
                : kind.getConstructor(Map.class);
        constructor.setAccessible(true);
        // A compact constructor's parameters have lost their type arguments.
        Stream<Type> parameters = kind.isRecord()
                ? Stream.of(kind.getRecordComponents()).map(RecordComponent::getGenericType)
                : Arrays.stream(constructor.getGenericParameterTypes());
        return constructor.newInstance(parameters.map(this::of).toArray());
    }
}
