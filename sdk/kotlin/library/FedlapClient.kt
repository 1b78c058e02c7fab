package fedlap

import java.io.Closeable
import java.io.File
import java.util.concurrent.atomic.AtomicReference
import java.util.concurrent.locks.ReentrantReadWriteLock
import kotlin.concurrent.read
import kotlin.concurrent.write
import org.json.JSONObject

/** The operator sees [isAvailable]. Heat and memory pressure may lower only the other two. */
data class Conditions(val isAvailable: Boolean = true, val threadCount: Int = 1, val memoryBytes: Long = 400L shl 20)

/**
 * A client with OkHttp as its transport. sdk/README.md describes [configuration] and the events.
 *
 * @param directory holds the spent privacy budget, so exclude it from backups.
 * @param openSnapshot returns the chats. The previous snapshot is no longer used.
 * @param attestDevice is needed with a bootstrap. See `attest_device` in include/fedlap_client.h.
 * @param onEvent runs on the thread of [runTask], and must not block. Its exception ends [runTask].
 * @param onHostError gets the exceptions of the chats and of [attestDevice]. The client treats them as missing
 *   results and continues, because the operator would see a failure that a chat causes.
 */
class FedlapClient @Throws(FedlapException::class) constructor(
    directory: File,
    configuration: JSONObject,
    private val openSnapshot: () -> ChatSnapshot,
    private val attestDevice: ((statement: String, statementDigest: String) -> JSONObject)? = null,
    private val onEvent: (JSONObject) -> Unit = {},
    private val onHostError: (Exception) -> Unit = { it.printStackTrace() }
) : Closeable {
    private val runLock = Any()
    private val handleLock = ReentrantReadWriteLock()  // A writer waits until no call uses the handle.
    private val transport = HttpTransport(Exchanges())
    private val eventError = AtomicReference<Throwable?>()
    @Volatile private var snapshot: ChatSnapshot? = null
    @Volatile private var isClosed = false
    private var handle: Long

    init {
        require(attestDevice != null || configuration.isNull("bootstrap")) { "a bootstrap needs attestDevice" }
        handle = Native.createClient(encodePath(directory), configuration.toString().toByteArray(), Host())
    }

    /**
     * Blocks until the client has nothing to do, is unavailable or stopped, or [taskSeconds] have passed.
     * Returns the seconds until it should run again. A kill is safe at any time.
     */
    @Throws(FedlapException::class)
    fun runTask(taskSeconds: Double = Double.POSITIVE_INFINITY): Double = synchronized(runLock) {
        check(!isClosed) { "the client is closed" }
        val nextRunSeconds = Native.runClient(handle, taskSeconds)
        eventError.getAndSet(null)?.let { throw it }
        nextRunSeconds
    }

    /** Ends the running [runTask], or else the next one. */
    fun stopTask() {
        useHandle { Native.stopClient(it) }
    }

    @Throws(FedlapException::class)
    fun setConditions(conditions: Conditions) {
        useHandle { Native.setConditions(it, conditions.isAvailable, conditions.threadCount, conditions.memoryBytes) }
    }

    /** Ends [runTask], and waits for the running callbacks. So a callback must not call it. */
    override fun close() {
        check(!Thread.holdsLock(runLock)) { "onEvent must call stopTask instead of close" }
        isClosed = true
        stopTask()
        val closedHandle = synchronized(runLock) { handleLock.write { handle.also { handle = 0 } } }
        if (closedHandle != 0L) Native.destroyClient(closedHandle)
        transport.close()
    }

    private fun <Result> useHandle(function: (Long) -> Result): Result? =
        handleLock.read { if (handle == 0L) null else function(handle) }

    private fun <Result> callHost(function: () -> Result): Result? = try {
        function()
    } catch (error: Exception) {
        onHostError(error)
        null
    }

    private inner class Exchanges : HttpExchanges {
        override fun readRequestBody(id: Long, buffer: ByteArray) =
            useHandle { Native.readRequestBody(it, id, buffer) } ?: -1

        override fun writeResponseBody(id: Long, status: Int, data: ByteArray, sizeBytes: Int) =
            useHandle { Native.writeResponseBody(it, id, status, data, sizeBytes) } ?: false

        override fun endRequest(id: Long, status: Int, failure: String?) {
            useHandle { Native.endRequest(it, id, status, failure?.toByteArray()) }
        }
    }

    private inner class Host : NativeHost {
        override fun startRequest(
            id: Long, method: ByteArray, url: ByteArray, headers: ByteArray, bodySizeBytes: Long,
            caCertificates: ByteArray, trustsSystemAuthorities: Boolean, isIdle: Boolean
        ): Long {
            val settings = TlsSettings(String(caCertificates), trustsSystemAuthorities, isIdle)
            transport.startRequest(id, String(method), String(url), String(headers), bodySizeBytes, settings)
            return 0
        }

        override fun cancelRequest(id: Long): Long {
            transport.cancelRequest(id)
            return 0
        }

        override fun reportEvent(json: ByteArray): Long {
            try {
                onEvent(JSONObject(String(json)))
            } catch (error: Throwable) {
                if (eventError.compareAndSet(null, error)) stopTask()
            }
            return 0
        }

        override fun countChats() = callHost { openSnapshot().also { snapshot = it }.chatCount.toLong() } ?: -1

        override fun readChat(index: Long) = callHost { snapshot?.readChat(index.toInt())?.toByteArray() }

        override fun attestDevice(statement: ByteArray, statementDigest: ByteArray) =
            callHost { attestDevice?.invoke(String(statement), String(statementDigest))?.toString()?.toByteArray() }
    }
}
