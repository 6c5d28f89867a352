package io.twinlog.agent.hook;

import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.twinlog.agent.Agent;
import io.twinlog.agent.broker.Private;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReflectionTest {
    /** {@link Linkage} initializes every class that keeps a member, so a missing one stops the node at its start. */
    @Test
    void everyMemberOfKafkaIsLookedUpAsItsClassIsInitialized() {
        List<JavaMethodCall> lookUps = new ClassFileImporter()
                .importUrl(Agent.class.getProtectionDomain().getCodeSource().getLocation()).stream()
                        .filter(type -> !type.isEquivalentTo(Private.class))
                        .flatMap(type -> type.getMethodCallsFromSelf().stream())
                        .filter(ReflectionTest::looksUp)
                        .toList();

        assertThat(lookUps).hasSizeGreaterThan(20);
        assertThat(lookUps.stream()
                        .filter(call -> !runsAtInitialization(call.getOrigin()))
                        .map(JavaAccess::getDescription))
                .isEmpty();
    }

    private static boolean looksUp(JavaMethodCall call) {
        return call.getTargetOwner().isEquivalentTo(Private.class)
                ? call.getName().matches("field|method|constructor")
                : call.getTargetOwner().isEquivalentTo(Class.class)
                        && call.getName().matches("get(Declared)?(Field|Method|Constructor)s?");
    }

    private static boolean runsAtInitialization(JavaCodeUnit code) {
        return code.getName().equals("<clinit>")
                || (!code.getCallsOfSelf().isEmpty()
                        && code.getCallsOfSelf().stream()
                                .allMatch(call -> call.getOrigin().getName().equals("<clinit>")));
    }
}
