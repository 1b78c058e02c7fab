package fedlap

/** The C interface, through jni/bridge.cpp. Texts are UTF-8. */
internal object Native {
    init {
        System.loadLibrary("fedlap_jni")
    }

    external fun createClient(directory: ByteArray, configuration: ByteArray, host: NativeHost): Long
    external fun destroyClient(handle: Long)
    external fun runClient(handle: Long, taskSeconds: Double): Double
    external fun stopClient(handle: Long)
    external fun setConditions(handle: Long, isAvailable: Boolean, threadCount: Int, memoryBytes: Long)
    external fun readRequestBody(handle: Long, id: Long, buffer: ByteArray): Int
    external fun writeResponseBody(handle: Long, id: Long, status: Int, data: ByteArray, sizeBytes: Int): Boolean
    external fun endRequest(handle: Long, id: Long, status: Int, failure: ByteArray?)
    external fun applyDelta(
        base: ByteArray, delta: ByteArray, output: ByteArray, authorities: ByteArray, receivedUnixSeconds: Long
    ): ByteArray
}

/** The callbacks of `fedlap_host`, which the bridge finds by name. Only countChats uses its Long result. */
internal interface NativeHost {
    fun startRequest(
        id: Long, method: ByteArray, url: ByteArray, headers: ByteArray, bodySizeBytes: Long,
        caCertificates: ByteArray, trustsSystemAuthorities: Boolean, isIdle: Boolean
    ): Long

    fun cancelRequest(id: Long): Long
    fun reportEvent(json: ByteArray): Long
    fun countChats(): Long
    fun readChat(index: Long): ByteArray?
    fun attestDevice(statement: ByteArray, statementDigest: ByteArray): ByteArray?
}

/** The values of `fedlap_client_status` from 1 on. */
enum class Failure { INVALID_INPUT, UNSUPPORTED, INTEGRITY, CANCELLED, OUT_OF_RESOURCES, STORAGE, REFUSED }

/** The message never contains chat text. */
class FedlapException internal constructor(status: Int, message: ByteArray) : Exception(String(message)) {
    val failure = Failure.values()[status - 1]
}
