package fedlap

import java.io.IOException
import java.net.ProtocolException
import java.util.concurrent.ConcurrentHashMap
import java.util.concurrent.Executors
import java.util.concurrent.TimeUnit
import okhttp3.Call
import okhttp3.MediaType
import okhttp3.OkHttpClient
import okhttp3.Protocol
import okhttp3.Request
import okhttp3.RequestBody
import okio.BufferedSink

private const val BUFFER_SIZE_BYTES = 65536

/** The client's side of its requests. See include/fedlap_client.h. */
internal interface HttpExchanges {
    fun readRequestBody(id: Long, buffer: ByteArray): Int
    fun writeResponseBody(id: Long, status: Int, data: ByteArray, sizeBytes: Int): Boolean
    fun endRequest(id: Long, status: Int, failure: String?)
}

/** Runs each request on a thread of its own. The client enforces all timeouts. */
internal class HttpTransport(private val exchanges: HttpExchanges) : AutoCloseable {
    private val executor = Executors.newCachedThreadPool { Thread(it, "fedlap-http").apply { isDaemon = true } }
    // OkHttp's retry stays on, because only that tries a host's other addresses. StreamedBody is never sent twice.
    private val baseClient = OkHttpClient.Builder().protocols(listOf(Protocol.HTTP_1_1)).followRedirects(false)
        .connectTimeout(0, TimeUnit.SECONDS).readTimeout(0, TimeUnit.SECONDS).writeTimeout(0, TimeUnit.SECONDS).build()
    private val clients = ConcurrentHashMap<TlsSettings, OkHttpClient>()
    private val calls = ConcurrentHashMap<Long, Call>()

    fun startRequest(id: Long, method: String, url: String, headers: String, bodySizeBytes: Long, tls: TlsSettings) {
        try {
            val body = if (method == "GET") null else StreamedBody(id, bodySizeBytes)
            val request = Request.Builder().url(url).method(method, body)
            for (line in headers.lines().filter { it.isNotEmpty() }) {
                request.addHeader(line.substringBefore(": "), line.substringAfter(": "))
            }
            if (tls.isIdle) request.header("Connection", "close")
            val client = clients.getOrPut(tls) { tls.configureClient(baseClient.newBuilder()).build() }
            val call = client.newCall(request.build())
            calls[id] = call
            executor.execute { runCall(id, call) }
        } catch (error: Exception) {
            // OkHttp's message could quote the token.
            exchanges.endRequest(id, 0, "the URL, a header or a certificate is invalid: ${error.javaClass.simpleName}")
        }
    }

    fun cancelRequest(id: Long) {
        calls.remove(id)?.cancel()
    }

    override fun close() {
        calls.values.forEach { it.cancel() }
        executor.shutdown()
        baseClient.connectionPool().evictAll()
    }

    private fun runCall(id: Long, call: Call) {
        try {
            val status = call.execute().use { response ->
                val source = response.body()!!.source()
                val buffer = ByteArray(BUFFER_SIZE_BYTES)
                while (true) {
                    val sizeBytes = source.read(buffer)
                    if (sizeBytes < 0) break
                    if (!exchanges.writeResponseBody(id, response.code(), buffer, sizeBytes)) {
                        throw IOException("the client refused the response")
                    }
                }
                response.code()
            }
            exchanges.endRequest(id, status, null)
        } catch (error: Exception) {
            exchanges.endRequest(id, 0, error.toString())
        } finally {
            calls.remove(id)
        }
    }

    private inner class StreamedBody(private val id: Long, private val sizeBytes: Long) : RequestBody() {
        private var hasStarted = false

        override fun contentType(): MediaType? = null

        override fun contentLength() = sizeBytes

        override fun writeTo(sink: BufferedSink) {
            if (hasStarted) throw ProtocolException("the connection broke after the body had started")
            hasStarted = true
            val buffer = ByteArray(BUFFER_SIZE_BYTES)
            while (true) {
                val count = exchanges.readRequestBody(id, buffer)
                if (count < 0) throw ProtocolException("the request was cancelled")
                if (count == 0) return
                sink.write(buffer, 0, count)
            }
        }
    }
}
