# A dashboard that is right during failures

## Problem

The first page polled the operator API of its own origin, and kept its last rendering when a request failed. After a
change of leader it showed the dead node as a green leader and old data as live. With two of three coordinators dead
it showed three green nodes. It was wrong exactly when somebody would look at it.

## Who asks the coordinators

Only the last option was built.

| Option | Result |
|---|---|
| A follower links to the leader | The old design. Session storage belongs to an origin, so the user signs in again, and a dead origin links nowhere |
| The page asks every coordinator and diagnoses | A second diagnosis in JavaScript. A browser accepts a private certificate per host, so it would report healthy nodes as dead, as it would behind a tunnel |
| A follower answers from its own replica | It cannot know that its record is current, which is the original fault |
| The page's coordinator asks the others; the page changes coordinator only if it gets no confirmed job data | Chosen. The diagnosis moved from `operations` to `coordinator`, and the command and the page share it |

The coordinator forwards the user's token, not its own. No node gains a role, and the leader applies its own revocations to
the job data. The overview allows every origin, because the page's address may be a tunnel and a bearer token is not
ambient. Refusals need that header too: without it, a revoked token looks like a network failure.

Liveness is computed from the age of the last reply on a timer. A flag that failed requests set would stay true for as long
as a request to a stopped process hangs.

## Measurements

One run in Chromium with three coordinators on loopback, on a shared machine with a load average above 100.

| From SIGKILL of | Until the page showed | Seconds |
|---|---|---|
| The leader, which was the page's origin | That node as unreachable | 1.9 |
| The remaining follower | The job as not live | 1.3 |
| The same | "Jobs are halted" | 3.4 |
| The last coordinator | "No coordinator answers" | 1.3 |

A second run clicked through the certificate warning of one follower only. The page followed a killed leader. With its own
origin killed it said that no coordinator answers, and it continued once the third had been opened in another tab.

On 44 rounds of SmolLM2 with three clients that train every round, and a killed leader, period / training time read
0.98 to 1.04. The first release showed 0.52 to 0.74 for two such clients, because it overstated the training time.

## Wrong guesses

- The failover test restarted one of two dead coordinators and expected a majority. A restarted replica cannot know that its
  disk is current until it hears from both others. The test now suspends the second one, which also covers a peer that hangs.
- The first banner quoted the connection error in bold. At 390 px two dead nodes filled the screen with library text. The error
  is now in the node's row, in `cluster status` too.
- The first trend rule ignored held-out loss below 20 values, and so would say "Yes" to a job that overfits.
- The second rule compared the first third of the losses with the latest. On a SmolLM2 job with three clients it said "Yes" at
  round 35 (2.69 to 2.29) and "No clear change" at round 44 (2.60 to 2.33): the growing baseline absorbed the early fall and counted
  it as noise. The baseline is now the first three values, and the noise comes from successive differences.
- Charts were drawn 560 px wide and scaled, which gave labels 6.5 px high on a phone, and the report scrolled sideways
  from round 4. They are now drawn at their container's width, and a test measures every label's box.
- The third rule said "Yes" to a loss that fell from 2.3 to 1.6 and then jumped to 4.0: the mean of the latest 20 values hid three
  bad ones. The service's own verdict now comes first and survives a cancellation, and then the last three values are compared with
  the best level. The noise is the median of successive differences, because the jump inflates their mean.

## The resulting rules

| Question | Basis |
|---|---|
| How far is it? | Committed rounds, and the time since the job left the queue, pauses included |
| When does it end? | The remaining rounds x the period. Unknown while the job is halted, or after three periods and 5 s without a commit |
| Is it getting better? | No if the job diverged, or the last 3 [losses](../docs/jobs.md#did-it-get-better) exceed their best level by 10% and by three times their noise. Otherwise the first 3 against the latest half, at most 20; a change counts above three standard errors. Held-out loss decides if its change counts or it has 20 values |
| Are transfers hidden? | Yes if the period is at most 1.2 times the median client's training time. A ratio below 1 means that the deadline stops that client before its last step, or that different clients train in consecutive rounds |
| How private is it? | The job's [masking, noise and guarantee](../docs/privacy.md), as in `fedlap job status` |

The period is the time between two commits. It and the training time are means of the last 20 rounds without the
highest and the lowest tenth, so one outage changes no answer. Rounds that were open during a pause are left out, and are a gap in the chart.

Above 250 rounds, each point of a chart is the mean of several. A refused update is charted under the oldest open round.
