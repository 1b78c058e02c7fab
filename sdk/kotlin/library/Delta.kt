package fedlap

import java.io.File
import java.time.Instant

/** The job is finished if [version] equals [roundCount]. */
data class DeltaOrigin(val jobId: String, val version: Int, val roundCount: Int)

/** Verifies [delta], and writes the model to the new file [output]. See include/fedlap_delta.h. */
@Throws(FedlapException::class)
fun applyDelta(
    base: File, delta: File, output: File, authoritiesPem: String, receivedAt: Instant = Instant.now()
): DeltaOrigin {
    val (basePath, deltaPath, outputPath) = listOf(base, delta, output).map(::encodePath)
    val origin =
        Native.applyDelta(basePath, deltaPath, outputPath, authoritiesPem.toByteArray(), receivedAt.epochSecond)
    val (jobId, version, roundCount) = String(origin).split(" ")
    return DeltaOrigin(jobId, version.toInt(), roundCount.toInt())
}

internal fun encodePath(file: File): ByteArray {
    require('\u0000' !in file.path) { "a path contains a NUL character" }
    return file.path.toByteArray()
}
