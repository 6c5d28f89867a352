package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Self-signed certificates for loopback, in PKCS12 stores of one folder that share one password. */
public record Certificates(Path dir, String password) {
    /**
     * Each dial opens the stores anew, and without the optimizing compiler the default 10,000 rounds cost ten times
     * the handshake. A random password gains nothing from them.
     */
    private static final List<String> ROUNDS = List.of(
            "keystore.pkcs12.keyPbeIterationCount",
            "keystore.pkcs12.certPbeIterationCount",
            "keystore.pkcs12.macIterationCount");

    /** Makes a key whose certificate names {@code CN=name}. The JDK can sign one only through its tool. */
    public void generate(String name) {
        generate(name, 365);
    }

    public void generate(String name, int validDays) {
        Path keytool = Path.of(Installation.java()).resolveSibling("keytool");
        List<String> command = new ArrayList<>(List.of(keytool.toString(), "-genkeypair", "-keyalg", "EC"));
        Launcher.SHORT_LIVED.forEach(option -> command.add("-J" + option));
        ROUNDS.forEach(property -> command.add("-J-D" + property + "=1"));
        command.addAll(List.of("-alias", name, "-dname", "CN=" + name, "-ext", "san=ip:127.0.0.1,dns:localhost"));
        command.addAll(List.of(
                "-validity",
                String.valueOf(validDays),
                "-keystore",
                keyStore(name).toString()));
        command.addAll(List.of("-storepass:env", "STORE_PASSWORD"));
        Path output = dir.resolve(name + ".log");
        ProcessBuilder tool =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        tool.environment().put("STORE_PASSWORD", password);
        if (Disk.io(tool::start).onExit().join().exitValue() != 0) {
            throw new Refusal("keytool could not make a certificate; see " + output + ".");
        }
    }

    /** Writes or replaces a trust store that holds the certificates of these keys. */
    public void trust(String store, String... names) {
        ROUNDS.forEach(property -> System.setProperty(property, "1"));
        try {
            KeyStore trusted = KeyStore.getInstance("PKCS12");
            trusted.load(null, null);
            for (String name : names) {
                KeyStore key = KeyStore.getInstance(keyStore(name).toFile(), password.toCharArray());
                trusted.setCertificateEntry(name, key.getCertificate(name));
            }
            Path draft = dir.resolve(store + ".new");
            try (OutputStream out = Files.newOutputStream(draft)) {
                trusted.store(out, password.toCharArray());
            }
            Files.move(draft, trustStore(store), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    /** The settings for presenting a key, each name after a prefix. */
    public Map<String, String> presenting(String prefix, String name) {
        return Map.of(
                prefix + "ssl.keystore.location",
                keyStore(name).toString(),
                prefix + "ssl.keystore.password",
                password);
    }

    /** The settings for trusting a store, each name after a prefix. */
    public Map<String, String> trusting(String prefix, String store) {
        return Map.of(
                prefix + "ssl.truststore.location",
                trustStore(store).toString(),
                prefix + "ssl.truststore.password",
                password);
    }

    private Path keyStore(String name) {
        return dir.resolve(name + ".key.p12");
    }

    private Path trustStore(String store) {
        return dir.resolve(store + ".trust.p12");
    }
}
