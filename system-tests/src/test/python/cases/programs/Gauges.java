import com.sun.tools.attach.VirtualMachine;
import java.util.Scanner;
import java.util.StringJoiner;
import javax.management.InstanceNotFoundException;
import javax.management.MBeanServerConnection;
import javax.management.ObjectName;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** Arguments: a broker's process ID. For each line of input, prints all of Twinlog's gauges there on one line. */
public class Gauges {
    public static void main(String[] args) throws Exception {
        String address = VirtualMachine.attach(args[0]).startLocalManagementAgent();
        MBeanServerConnection beans =
                JMXConnectorFactory.connect(new JMXServiceURL(address)).getMBeanServerConnection();
        for (Scanner orders = new Scanner(System.in); orders.hasNextLine(); orders.nextLine()) {
            StringJoiner line = new StringJoiner(" ");
            for (ObjectName name : beans.queryNames(new ObjectName("twinlog:*"), null)) {
                try {
                    line.add(name.getKeyPropertyListString() + ":" + beans.getAttribute(name, "Value"));
                } catch (InstanceNotFoundException removed) {
                    continue;
                }
            }
            System.out.println(line);
        }
    }
}
