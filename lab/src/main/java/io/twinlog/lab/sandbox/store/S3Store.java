package io.twinlog.lab.sandbox.store;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/**
 * Keeps a cluster's objects in a bucket of its own, on an S3 server of this machine. It is for the tests, which bring AWS's
 * SDK: a release has none. The SDK is given every setting, so that it reads no profile and asks no other address for one.
 */
public final class S3Store extends ObjectStore {
    private @Nullable S3Client client;

    @Override
    public void configure(Map<String, ?> settings) {
        super.configure(settings);
        var keys = AwsBasicCredentials.create(required(settings, "access.key"), required(settings, "secret.key"));
        ProfileFile none = ProfileFile.aggregator().build();
        client = S3Client.builder()
                .endpointOverride(URI.create("http://127.0.0.1:" + Integer.parseInt(required(settings, "port"))))
                .region(Region.US_EAST_1)
                .credentialsProvider(StaticCredentialsProvider.create(keys))
                .defaultsMode(DefaultsMode.STANDARD)
                .overrideConfiguration(all -> all.defaultProfileFile(none))
                .forcePathStyle(true)
                .httpClientBuilder(UrlConnectionHttpClient.builder()
                        .proxyConfiguration(ProxyConfiguration.builder()
                                .useSystemPropertyValues(false)
                                .useEnvironmentVariablesValues(false)
                                .build()))
                .build();
    }

    private static String required(Map<String, ?> settings, String name) {
        return Objects.requireNonNull(settings.get(name), "rsm.config." + name).toString();
    }

    private String bucket() {
        return control().cluster();
    }

    private <T> T call(String key, Function<S3Client, T> request) throws IOException {
        try {
            return request.apply(Objects.requireNonNull(client));
        } catch (NoSuchKeyException e) {
            throw new NoSuchFileException(key);
        } catch (SdkException e) {
            throw new IOException(e);
        }
    }

    @Override
    void put(String key, byte[] bytes) throws IOException {
        call(key, s3 -> s3.putObject(object -> object.bucket(bucket()).key(key), RequestBody.fromBytes(bytes)));
    }

    @Override
    InputStream get(String key, int from) throws IOException {
        String range = from == 0 ? null : "bytes=" + from + "-";
        return call(
                key,
                s3 -> s3.getObject(object -> object.bucket(bucket()).key(key).range(range)));
    }

    @Override
    void deleteIfExists(String key) throws IOException {
        call(key, s3 -> s3.deleteObject(object -> object.bucket(bucket()).key(key)));
    }

    @Override
    public void close() {
        if (client != null) {
            client.close();
        }
    }
}
