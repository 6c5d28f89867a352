package io.twinlog.agent.protocol;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/** Gives sockets the TLS versions and ciphers of an engine. Kafka applies its settings for those only to engines. */
final class LimitedSockets extends SSLSocketFactory {

    private final SSLSocketFactory sockets;
    private final SSLEngine model;

    LimitedSockets(SSLSocketFactory sockets, SSLEngine model) {
        this.sockets = sockets;
        this.model = model;
    }

    private Socket limited(Socket socket) {
        SSLSocket tls = (SSLSocket) socket;
        tls.setEnabledProtocols(model.getEnabledProtocols());
        tls.setEnabledCipherSuites(model.getEnabledCipherSuites());
        return tls;
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return model.getEnabledCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return sockets.getSupportedCipherSuites();
    }

    @Override
    public Socket createSocket(Socket plain, String host, int port, boolean autoClose) throws IOException {
        return limited(sockets.createSocket(plain, host, port, autoClose));
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return limited(sockets.createSocket(host, port));
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return limited(sockets.createSocket(host, port));
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
        return limited(sockets.createSocket(host, port, local, localPort));
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
        return limited(sockets.createSocket(host, port, local, localPort));
    }
}
