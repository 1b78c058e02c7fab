package fedlap.command

import fedlap.ChatSnapshot
import fedlap.Conditions
import fedlap.FedlapClient
import fedlap.FedlapException
import fedlap.applyDelta
import java.io.File
import java.io.IOException
import kotlin.system.exitProcess
import org.json.JSONException
import org.json.JSONObject

private const val USAGE = """usage: run DIRECTORY CONFIGURATION_JSON CHATS_JSONL [--stop-after-job] [--threads=COUNT]
       apply BASE_GGUF DELTA OUTPUT_GGUF AUTHORITIES_PEM"""

/** Each line of the file is a chat. */
private class FileSnapshot(file: File) : ChatSnapshot {
    private val lines = file.readLines().filter { it.isNotBlank() }
    override val chatCount = lines.size
    override fun readChat(index: Int) = lines[index]
}

/** Prints each event as one line of JSON. */
private fun runClient(paths: List<File>, options: List<String>) {
    val (directory, configurationFile, chatFile) = paths
    var conditions = Conditions()
    for (option in options - "--stop-after-job") {
        val threadCount = requireNotNull(option.removePrefix("--threads=").toIntOrNull()) { USAGE }
        conditions = conditions.copy(threadCount = threadCount)
    }
    require(chatFile.isFile) { "the chat file $chatFile does not exist" }
    var isFinished = false
    lateinit var client: FedlapClient
    client = FedlapClient(directory, JSONObject(configurationFile.readText()), { FileSnapshot(chatFile) }, onEvent = {
        println(it)
        if (it.getString("type") == "job_ended" && "--stop-after-job" in options) {
            isFinished = true
            client.stopTask()
        }
    })
    client.use {
        client.setConditions(conditions)
        while (!isFinished) {
            val nextRunSeconds = client.runTask()
            if (!isFinished) Thread.sleep((1000 * nextRunSeconds).toLong())
        }
    }
}

fun main(arguments: Array<String>) {
    val (options, names) = arguments.drop(1).partition { it.startsWith("--") }
    val paths = names.map { File(it) }
    try {
        when (arguments.firstOrNull() to paths.size) {
            "run" to 3 -> runClient(paths, options)
            "apply" to 4 -> {
                require(options.isEmpty()) { USAGE }
                println(applyDelta(paths[0], paths[1], paths[2], paths[3].readText()))
            }
            else -> throw IllegalArgumentException(USAGE)
        }
    } catch (error: Exception) {
        when (error) {
            // The parser's message quotes the file, which holds the token.
            is JSONException -> System.err.println("the configuration is not a JSON object")
            is FedlapException, is IOException, is IllegalArgumentException -> System.err.println(error.message)
            else -> throw error
        }
        exitProcess(1)
    }
}
