import java.io.FileReader;
import java.util.Properties;
import org.apache.kafka.clients.admin.Admin;

/** Prints a feature's level. Arguments: servers, settings file, feature. */
public class FeatureLevel {
    public static void main(String[] args) throws Exception {
        Properties settings = new Properties();
        settings.load(new FileReader(args[1]));
        settings.put("bootstrap.servers", args[0]);
        try (Admin admin = Admin.create(settings)) {
            var level = admin.describeFeatures()
                    .featureMetadata()
                    .get()
                    .finalizedFeatures()
                    .get(args[2]);
            System.out.println(level == null ? 0 : level.maxVersionLevel());
        }
    }
}
