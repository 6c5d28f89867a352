import java.util.Map;
import org.apache.kafka.clients.producer.ProducerInterceptor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;

/** Runs Twinlog's command line with a producer interceptor at hand that adds a header, as tracing does. */
public class Stamping implements ProducerInterceptor<byte[], byte[]> {
    public static void main(String[] args) throws Exception {
        Thread.currentThread().setContextClassLoader(Stamping.class.getClassLoader());
        io.twinlog.cli.Twinlog.main(args);
    }

    @Override
    public ProducerRecord<byte[], byte[]> onSend(ProducerRecord<byte[], byte[]> record) {
        record.headers().add("trace", new byte[1]);
        return record;
    }

    @Override
    public void onAcknowledgement(RecordMetadata metadata, Exception exception) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
