package io.twinlog.agent.broker;

import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;

/** Reaches Kafka's private members. Keep each in a static field: a node initializes all such classes at its start. */
public final class Private {
    public interface Reflection<T> {
        T run() throws ReflectiveOperationException;
    }

    private Private() {}

    public static Field field(Class<?> owner, String name) {
        return opened(() -> owner.getDeclaredField(name));
    }

    public static Method method(Class<?> owner, String name, Class<?>... parameters) {
        return opened(() -> owner.getDeclaredMethod(name, parameters));
    }

    public static Constructor<?> constructor(Class<?> owner, Class<?>... parameters) {
        return opened(() -> owner.getDeclaredConstructor(parameters));
    }

    private static <T extends AccessibleObject> T opened(Reflection<T> lookUp) {
        T member = run(lookUp);
        member.setAccessible(true);
        return member;
    }

    public static <T> T get(Field field, Object owner, Class<T> type) {
        return type.cast(run(() -> field.get(owner)));
    }

    /** What an invoked method throws comes out as it is. */
    public static <T> T run(Reflection<T> reflection) {
        try {
            return reflection.run();
        } catch (InvocationTargetException e) {
            throw e.getCause() instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(e);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This Kafka release is not what Twinlog expects: " + e, e);
        }
    }
}
