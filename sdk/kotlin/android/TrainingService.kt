// An example, which has never been compiled or run. It needs Android 10, and in the manifest:
//
//   <uses-permission android:name="android.permission.INTERNET" />
//   <uses-permission android:name="android.permission.ACCESS_NETWORK_STATE" />
//   <uses-permission android:name="android.permission.RECEIVE_BOOT_COMPLETED" />
//   <service android:name="A_SUBCLASS" android:permission="android.permission.BIND_JOB_SERVICE" />
package fedlap.android

import android.app.job.JobInfo
import android.app.job.JobParameters
import android.app.job.JobScheduler
import android.app.job.JobService
import android.content.ComponentName
import android.content.Context
import android.util.Log
import fedlap.Conditions
import fedlap.FedlapClient
import fedlap.FedlapException
import java.io.File
import java.util.concurrent.Executors

private const val JOB_ID = 7400
// Android ends an ordinary job after 10 minutes. Each task loads the model again, so a system service is faster.
private const val TASK_SECONDS = 570.0
private const val FAILURE_RETRY_SECONDS = 600.0

/** Runs the client while the phone is charging, idle and on an unmetered network. */
abstract class TrainingService : JobService() {
    private val executor = Executors.newSingleThreadExecutor()
    @Volatile private var client: FedlapClient? = null
    @Volatile private var runningJob: JobParameters? = null

    /** The app supplies the configuration, the chats and the attestation. */
    protected abstract fun createClient(directory: File): FedlapClient

    override fun onStartJob(parameters: JobParameters): Boolean {
        runningJob = parameters
        executor.execute {
            val nextRunSeconds = try {
                createClient(File(noBackupFilesDir, "fedlap")).use {
                    client = it
                    it.setConditions(Conditions(threadCount = 4))
                    if (runningJob === parameters) it.runTask(TASK_SECONDS) else 0.0
                }
            } catch (error: FedlapException) {
                Log.w("fedlap", error)
                FAILURE_RETRY_SECONDS
            }
            if (runningJob === parameters) {
                jobFinished(parameters, false)
                scheduleTraining(this, javaClass, nextRunSeconds)
            }
        }
        return true
    }

    override fun onStopJob(parameters: JobParameters): Boolean {
        runningJob = null
        client?.stopTask()
        return true
    }

    override fun onDestroy() {
        executor.shutdown()
        super.onDestroy()
    }
}

fun scheduleTraining(context: Context, service: Class<out TrainingService>, delaySeconds: Double = 0.0) {
    val job = JobInfo.Builder(JOB_ID, ComponentName(context, service)).setPersisted(true)
        .setRequiresCharging(true).setRequiresDeviceIdle(true).setRequiredNetworkType(JobInfo.NETWORK_TYPE_UNMETERED)
        .setMinimumLatency((1000 * delaySeconds).toLong()).build()
    context.getSystemService(JobScheduler::class.java).schedule(job)
}
