import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Scanner;
import java.util.TreeSet;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData.Subtopology;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData.Topology;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.apache.kafka.common.utils.Utils;

/** A Streams member that ignores its tasks. To each address on its input it reports that it holds none, and prints what it is told. */
public class LosesTasks {
    public static void main(String[] args) throws Exception {
        send(args[0], new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setKey("app")).build((short)
                        1));
        var topology = new Topology()
                .setSubtopologies(
                        List.of(new Subtopology().setSubtopologyId("0").setSourceTopics(List.of("t"))));
        var answer = beat(
                args[0],
                holdsNothing(0)
                        .setTopology(topology)
                        .setRebalanceTimeoutMs(300_000)
                        .setProcessId("process"));
        while (answer.activeTasks() == null || answer.activeTasks().isEmpty()) {
            answer = beat(args[0], holdsNothing(answer.memberEpoch()));
        }
        System.out.println("assigned");
        for (Scanner orders = new Scanner(System.in); orders.hasNextLine(); ) {
            var tasks =
                    beat(orders.nextLine(), holdsNothing(answer.memberEpoch())).activeTasks();
            System.out.println(
                    tasks == null ? "no tasks" : new TreeSet<>(tasks.get(0).partitions()));
        }
    }

    private static StreamsGroupHeartbeatRequestData holdsNothing(int epoch) {
        return new StreamsGroupHeartbeatRequestData()
                .setGroupId("app")
                .setMemberId("member")
                .setMemberEpoch(epoch)
                .setActiveTasks(List.of())
                .setStandbyTasks(List.of())
                .setWarmupTasks(List.of());
    }

    private static StreamsGroupHeartbeatResponseData beat(String address, StreamsGroupHeartbeatRequestData data)
            throws Exception {
        while (true) {
            Thread.sleep(200);
            var answer =
                    (StreamsGroupHeartbeatResponseData) send(address, new StreamsGroupHeartbeatRequest(data, (short) 0))
                            .data();
            if (answer.errorCode() == 0) {
                return answer;
            }
            System.err.println(answer);
        }
    }

    private static AbstractResponse send(String address, AbstractRequest request) throws IOException {
        var header = new RequestHeader(request.apiKey(), request.version(), "member", 1);
        try (Socket socket = new Socket(Utils.getHost(address), Utils.getPort(address))) {
            byte[] bytes = Utils.toArray(request.serializeWithHeader(header));
            var out = new DataOutputStream(socket.getOutputStream());
            out.writeInt(bytes.length);
            out.write(bytes);
            var in = new DataInputStream(socket.getInputStream());
            return AbstractResponse.parseResponse(ByteBuffer.wrap(in.readNBytes(in.readInt())), header);
        }
    }
}
