package io.twinlog.groups;

import com.sun.jdi.Bootstrap;
import com.sun.jdi.ThreadReference;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import com.sun.jdi.request.EventRequest;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import java.util.Objects;

/** Holds the threads of a sandbox's node that enter a method, to stage a race that is otherwise rare. */
public final class Breakpoint implements AutoCloseable {
    /** The nodes need this JVM option. */
    public static final String OPTION =
            "-agentlib:jdwp=transport=dt_socket,server=y,suspend=n,quiet=y,address=127.0.0.1:0";

    private final VirtualMachine machine;
    private final BreakpointRequest request;

    /** The class must have been loaded. */
    public Breakpoint(Sandbox sandbox, Node node, String type, String method) throws Exception {
        var connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().equals("com.sun.jdi.ProcessAttach"))
                .findFirst()
                .orElseThrow();
        var arguments = connector.defaultArguments();
        Objects.requireNonNull(arguments.get("pid"))
                .setValue(Long.toString(sandbox.pid(node.name()).orElseThrow()));
        machine = connector.attach(arguments);
        request = add(type, method);
    }

    /** Holds the threads that enter another method too. */
    BreakpointRequest add(String type, String method) {
        BreakpointRequest added = machine.eventRequestManager()
                .createBreakpointRequest(machine.classesByName(type)
                        .get(0)
                        .methodsByName(method)
                        .get(0)
                        .location());
        added.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
        added.enable();
        return added;
    }

    /** Waits for a thread to arrive. It is held until {@link #close}. */
    public ThreadReference await() throws InterruptedException {
        while (true) {
            EventSet events = Objects.requireNonNull(
                    machine.eventQueue().remove(Clients.LIMIT.toMillis()), "no thread reached the breakpoint");
            if (events.iterator().next() instanceof BreakpointEvent hit) {
                return hit.thread();
            }
        }
    }

    /** Holds no thread but those that have arrived. */
    public void letOthersPass() {
        request.disable();
    }

    /** Makes a held thread return this value without running the method. */
    void answer(ThreadReference thread, long value) throws Exception {
        thread.forceEarlyReturn(machine.mirrorOf(value));
        thread.resume();
    }

    /** Lets every thread go on. */
    @Override
    public void close() {
        request.disable();
        machine.dispose();
    }
}
