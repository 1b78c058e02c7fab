# What iOS and Android allow a client

The limits come from the linked pages. fedlap has no native SDK, and nothing here was measured on a phone. **The client must run as a system service**, or
otherwise get windows of many rounds. An ordinary app's background job gets about 10 minutes. With rounds of 160 s,
the [fleet model](planner.md) then gives an `effective_ratio` of 1.9 instead of 1.01, even with gaps of only
16 minutes (`realistic.toml` with `fleet.online_rounds=3.75` and `fleet.offline_rounds=6`). With gaps of nine hours, no round commits.

| System | Limit | What a port does |
|---|---|---|
| iOS | A [processing task](https://developer.apple.com/documentation/backgroundtasks/bgprocessingtask) runs for minutes and only while the device is idle. The system can interrupt it, and ends it when the user returns | Trains in one. Its expiration handler sends `is_available: false`. Updates and downloads are on disk, so the next task resumes them |
| iOS | [Background transfers](https://developer.apple.com/documentation/foundation/downloading-files-in-the-background) continue while the app is suspended, so the app holds no check-in meanwhile | Sends `suspension_seconds` before it hands over a catch-up |
| iOS | A background task that the app creates while in the background starts after a [delay that doubles](https://developer.apple.com/forums/thread/14854) each time the system resumes the app | Queues a catch-up at once, but at most 16 files per aggregator, which answers more with 503. Makes a round's transfers from the running task |
| iOS | `URLSession` reports [no error for an HTTP status](https://developer.apple.com/forums/thread/114119) | Checks each download's status, and repeats it after a 503 |
| iOS | [Metal commands](https://developer.apple.com/documentation/metal/preparing_your_metal_app_to_run_in_the_background) of a background app are not executed | Plans for training on the CPU |
| iOS | A [higher memory limit](https://developer.apple.com/tutorials/data/documentation/bundleresources/entitlements/com.apple.developer.kernel.increased-memory-limit.md) needs an entitlement, and exists only on some models | Checks `os_proc_available_memory` before loading, and reports a `load_error` if it is too low |
| iOS | Mapping large files may need the [extended address space](https://developer.apple.com/documentation/bundleresources/entitlements/com.apple.developer.kernel.extended-virtual-addressing.md) entitlement | Requests it if it maps the whole model |
| Android | On battery, [Doze defers jobs, and standby buckets limit them](https://developer.android.com/topic/performance/power/power-details) to as little as 10 minutes a day. [Buckets do not apply while charging](https://developer.android.com/topic/performance/appstandby) | Works only while charging, and treats `retry_after_seconds` as a lower bound |
| Android | A job needs a foreground service to run for more than 10 minutes, and from Android 12 a background job [may not start one](https://developer.android.com/about/versions/12/foreground-services) without an exemption | Runs as a system service, or starts the service while the app is visible |
| Android | From Android 15, `dataSync` [foreground services](https://developer.android.com/develop/background-work/services/fgs/timeout) get 6 hours in 24, and a few seconds to stop after `onTimeout` | Gives up its invitation in `onTimeout`. A window must hold the catch-up and several rounds |
| Android | Modified pages stay in RAM, while unmodified mapped files can be paged out (the overview of memory management) | Maps frozen blocks read-only |
