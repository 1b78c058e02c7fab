// The parts of the library that the command does not use. No client here gets an answer from a server.
package fedlap.tests

import fedlap.ChatSnapshot
import fedlap.Conditions
import fedlap.Failure
import fedlap.FedlapClient
import fedlap.FedlapException
import fedlap.Message
import fedlap.Role
import fedlap.encodeChat
import java.io.File
import java.net.InetAddress
import java.net.ServerSocket
import java.nio.file.Files
import java.time.Instant
import java.util.concurrent.FutureTask
import kotlin.concurrent.thread
import org.json.JSONArray
import org.json.JSONObject

private const val TOKEN = "header.eyJzdWIiOiJhIn0.signature"  // Its claims are {"sub":"a"}.

private fun createClient(directory: File, port: Int, onEvent: (JSONObject) -> Unit = {}): FedlapClient {
    val profile = JSONObject().put("coordinator_urls", JSONArray(listOf("https://127.0.0.1:$port")))
        .put("ca_certificate", "").put("token", TOKEN).put("privacy", JSONObject().put("credential", TOKEN))
    val openSnapshot: () -> ChatSnapshot = { error("a client without a job reads no chat") }
    return FedlapClient(directory, JSONObject().put("profile", profile), openSnapshot, onEvent = onEvent)
}

private inline fun <reified Expected : Throwable> expectException(function: () -> Unit): Expected {
    val error = runCatching(function).exceptionOrNull()
    return error as? Expected ?: throw AssertionError("expected ${Expected::class.java.name}", error)
}

private fun testEncodedChat() {
    val text = "\"\\\u0000\n\uD83D\uDE42"
    val messages = listOf(Message(Role.USER, text), Message(Role.ASSISTANT, "b", isTarget = false))
    val chat = JSONObject(encodeChat(messages, Instant.ofEpochSecond(1_800_000_000)))
    val (question, reply) = (0..1).map { chat.getJSONArray("messages").getJSONObject(it) }
    check(chat.length() == 2 && chat.getLong("created_at") == 1_800_000_000L)
    check(question.getString("role") == "user" && question.getString("content") == text)
    check(reply.getString("role") == "assistant" && reply.getInt("weight") == 0)
    check(!JSONObject(encodeChat(messages, null)).has("created_at"))
}

private fun testCloseDuringRequest(directory: File, server: ServerSocket) {
    val client = createClient(directory, server.localPort)
    check(expectException<FedlapException> { createClient(directory, server.localPort) }.failure == Failure.STORAGE)
    val invalidConditions = Conditions(threadCount = 0)
    check(expectException<FedlapException> { client.setConditions(invalidConditions) }.failure == Failure.INVALID_INPUT)
    val task = FutureTask { client.runTask() }.also { Thread(it).start() }
    server.accept().use { connection ->
        check(connection.getInputStream().read() >= 0)
        client.close()
        task.get()
        connection.getInputStream().readBytes()  // It ends because the client has closed the connection.
    }
    client.close()
    expectException<IllegalStateException> { client.runTask() }
}

private fun testExceptionOfEventHandler(directory: File, server: ServerSocket) {
    thread(isDaemon = true) { runCatching { while (true) server.accept().close() } }  // That causes a warning.
    createClient(directory, server.localPort) { throw ArithmeticException() }.use { client ->
        expectException<ArithmeticException> { client.runTask() }
    }
}

fun main() {
    val directory = Files.createTempDirectory("fedlap-").toFile()
    try {
        testEncodedChat()
        ServerSocket(0, 8, InetAddress.getByName("127.0.0.1")).use { server ->
            testCloseDuringRequest(directory, server)
            testExceptionOfEventHandler(directory, server)
        }
    } finally {
        directory.deleteRecursively()
    }
}
