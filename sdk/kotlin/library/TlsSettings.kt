package fedlap

import java.net.InetAddress
import java.net.Socket
import java.security.KeyStore
import java.security.cert.CertificateFactory
import javax.net.ssl.SSLContext
import javax.net.ssl.SSLSocket
import javax.net.ssl.SSLSocketFactory
import javax.net.ssl.TrustManagerFactory
import javax.net.ssl.X509TrustManager
import okhttp3.ConnectionSpec
import okhttp3.OkHttpClient

/** Requests share connections only if their settings are equal. */
internal data class TlsSettings(val caCertificates: String, val trustsSystemAuthorities: Boolean, val isIdle: Boolean) {
    fun configureClient(builder: OkHttpClient.Builder): OkHttpClient.Builder {
        val authorities = CertificateFactory.getInstance("X.509")
            .generateCertificates(caCertificates.byteInputStream()).toMutableList()
        if (trustsSystemAuthorities) authorities += createTrustManager(null).acceptedIssuers
        val store = KeyStore.getInstance(KeyStore.getDefaultType()).apply { load(null) }
        authorities.forEachIndexed { index, certificate -> store.setCertificateEntry("$index", certificate) }
        val trustManager = createTrustManager(store)
        val factory = SSLContext.getInstance("TLS").apply { init(null, arrayOf(trustManager), null) }.socketFactory
        // OkHttp refuses an ALPN name that it does not know. Without its extensions, it neither sets nor reads one.
        @Suppress("DEPRECATION")
        val specification = ConnectionSpec.Builder(ConnectionSpec.MODERN_TLS).supportsTlsExtensions(!isIdle).build()
        return builder.connectionSpecs(listOf(specification))
            .sslSocketFactory(if (isIdle) IdleSocketFactory(factory) else factory, trustManager)
    }
}

/** A null [store] is the system's. */
private fun createTrustManager(store: KeyStore?): X509TrustManager {
    val factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm()).apply { init(store) }
    return factory.trustManagers.filterIsInstance<X509TrustManager>().first()
}

/** Offers the ALPN name of idle check-ins. OkHttp calls only the method that wraps a socket. */
private class IdleSocketFactory(private val factory: SSLSocketFactory) : SSLSocketFactory() {
    override fun createSocket(socket: Socket, host: String, port: Int, autoClose: Boolean): Socket {
        val tlsSocket = factory.createSocket(socket, host, port, autoClose) as SSLSocket
        val protocols = arrayOf("fedlap-idle", "http/1.1")
        tlsSocket.sslParameters = tlsSocket.sslParameters.apply { applicationProtocols = protocols }
        return tlsSocket
    }

    override fun getDefaultCipherSuites(): Array<String> = factory.defaultCipherSuites
    override fun getSupportedCipherSuites(): Array<String> = factory.supportedCipherSuites
    override fun createSocket(host: String, port: Int): Socket = factory.createSocket(host, port)
    override fun createSocket(host: InetAddress, port: Int): Socket = factory.createSocket(host, port)
    override fun createSocket(host: String, port: Int, local: InetAddress, localPort: Int): Socket =
        factory.createSocket(host, port, local, localPort)
    override fun createSocket(host: InetAddress, port: Int, local: InetAddress, localPort: Int): Socket =
        factory.createSocket(host, port, local, localPort)
}
