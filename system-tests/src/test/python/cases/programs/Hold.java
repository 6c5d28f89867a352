import com.sun.jdi.Bootstrap;
import com.sun.jdi.VirtualMachine;
import com.sun.jdi.event.BreakpointEvent;
import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.EventRequest;
import java.util.regex.Pattern;

/** Takes a process ID, a class, a method and a pattern. Holds the first thread that gets there with such a stack, until a line is typed. */
public class Hold {
    public static void main(String[] args) throws Exception {
        var connector = Bootstrap.virtualMachineManager().attachingConnectors().stream()
                .filter(each -> each.name().endsWith("ProcessAttach"))
                .findAny()
                .orElseThrow();
        var arguments = connector.defaultArguments();
        arguments.get("pid").setValue(args[0]);
        VirtualMachine machine = connector.attach(arguments);
        for (var method : machine.classesByName(args[1]).get(0).methodsByName(args[2])) {
            var request = machine.eventRequestManager().createBreakpointRequest(method.location());
            request.setSuspendPolicy(EventRequest.SUSPEND_EVENT_THREAD);
            request.enable();
        }
        System.out.println("armed");
        while (true) {
            EventSet events = machine.eventQueue().remove();
            if (events.iterator().next() instanceof BreakpointEvent hit
                    && Pattern.compile(args[3])
                            .matcher(hit.thread().frames().toString())
                            .find()) {
                break;
            }
            events.resume();
        }
        machine.eventRequestManager().deleteAllBreakpoints();
        for (EventSet others; (others = machine.eventQueue().remove(200)) != null; ) {
            others.resume();
        }
        System.out.println("held");
        System.in.read();
        machine.dispose();
    }
}
