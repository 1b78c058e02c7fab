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

private const val USAGE =
    """usage: run DIRECTORY CONFIGURATION_JSON CHATS_JSONL [--stop-after-job] [--threads=COUNT] [--attest=PROGRAM]
       apply BASE_GGUF DELTA OUTPUT_GGUF AUTHORITIES_PEM
A bootstrap needs PROGRAM, which gets the statement and its digest, and prints the attestation as JSON."""

/** Each line of the file is a chat. */
private class FileSnapshot(file: File) : ChatSnapshot {
    private val lines = file.readLines().filter { it.isNotBlank() }
    override val chatCount = lines.size
    override fun readChat(index: Int) = lines[index]
}

private fun runAttestation(program: String, statement: String, statementDigest: String): JSONObject {
    val process = ProcessBuilder(program, statement, statementDigest)
        .redirectError(ProcessBuilder.Redirect.INHERIT).start()
    val output = process.inputStream.reader().use { it.readText() }
    check(process.waitFor() == 0) { "$program exited with status ${process.exitValue()}" }
    return JSONObject(output)
}

/** Prints each event as one line of JSON. */
private fun runClient(paths: List<File>, options: List<String>) {
    val (directory, configurationFile, chatFile) = paths
    var conditions = Conditions()
    var attestDevice: ((String, String) -> JSONObject)? = null
    for (option in options - "--stop-after-job") {
        val value = option.substringAfter("=")
        when (option.removeSuffix(value)) {
            "--threads=" -> conditions = Conditions(threadCount = requireNotNull(value.toIntOrNull()) { USAGE })
            "--attest=" -> attestDevice = { statement, digest -> runAttestation(value, statement, digest) }
            else -> throw IllegalArgumentException(USAGE)
        }
    }
    require(chatFile.isFile) { "the chat file $chatFile does not exist" }
    var isFinished = false
    lateinit var client: FedlapClient
    val configuration = JSONObject(configurationFile.readText())
    client = FedlapClient(directory, configuration, { FileSnapshot(chatFile) }, attestDevice, onEvent = {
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
